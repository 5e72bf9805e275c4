"""The list of checks, each with its forgery, and the table of results."""

import copy
import json
import multiprocessing
from collections import Counter

from . import catalog, forgeries, reasons, speed, timing, values
from .forgeries import beside, claim, delivered_late, every_answer_says, with_status
from .record import Record

WORKERS = 6

_bounded, _widened = with_status("bounded"), with_status("widened")

CHECKS = {
    values.bounded_is_true: claim(_bounded, beside),
    values.widened_is_true: claim(_widened, beside),
    values.reported_is_true: forgeries.reported_beside,
    values.bounded_is_narrow: forgeries.too_wide,
    values.others_give_a_reason: claim(_bounded, lambda d: {"status": "widened"}),
    values.members_count_once: claim(_bounded, lambda d: {"members": d["members"] - 1}),
    values.groups_are_complete: forgeries.group_left_out,
    values.no_evidence_is_missing: forgeries.everything_bounded,
    values.lapsed_leases_show: forgeries.everything_bounded,
    values.no_lease_hides_a_lapse: forgeries.every_server_bounded,
    values.rankings_are_true: forgeries.misranked,
    values.alerts_are_certain: forgeries.false_alarm,
    values.peaks_were_reached: forgeries.peak_overstated,
    values.notices_are_true: forgeries.notice_overstated,
    reasons.reasons_are_possible: claim(_widened, lambda d: {"missing": 1, "reason": "too_wide"}),
    reasons.the_missing_are_named: every_answer_says(missing=1, missing_sources=["z1-0"]),
    reasons.only_the_guilty_are_blamed: every_answer_says(reason="source_silent"),
    reasons.no_quorum_is_said: every_answer_says(reason="zone_silent"),
    reasons.twins_are_missing: forgeries.everything_bounded,
    reasons.only_the_dead_are_retired: forgeries.live_server_retired,
    timing.streams_keep_order: forgeries.step_back("watcher-c1"),
    timing.resumed_streams_keep_order: forgeries.step_back("roamer"),
    timing.library_keeps_order: forgeries.step_back("library"),
    timing.nothing_is_from_the_future: claim(_bounded, lambda d: {"timestamp_us": d["expires_us"]}),
    timing.nothing_expired_is_delivered: forgeries.too_lasting,
    timing.library_withdraws_in_time: forgeries.withdrawals_lost,
    timing.fresh_is_fresh: forgeries.stale_for_fresh,
    timing.bystanders_stay_bounded: forgeries.nothing_bounded,
    timing.everything_recovers: forgeries.nothing_bounded,
    timing.doubt_recovers: forgeries.one_agent_in_doubt,
    speed.silences_are_flagged_soon: delivered_late(speed.FLAGGED_US),
    speed.silences_are_over_soon: delivered_late(speed.RECOVERED_US),
    speed.failovers_are_quick: delivered_late(speed.FAILED_OVER_US),
    speed.stranded_zones_move: forgeries.stranded_zone_stays_dark,
    speed.adoptions_are_quick: delivered_late(speed.FAILED_OVER_US),
    speed.adopted_zones_do_not_return: forgeries.zones_given_back,
    speed.lateness_hides_no_silence: forgeries.silences_left_to_expire,
    speed.known_silences_do_not_wait: delivered_late(speed.FLAGGED_US),
    catalog.revisions_are_current: forgeries.replaced_revision,
    catalog.reads_are_linearizable: forgeries.write_lost,
    catalog.writes_survive: forgeries.write_lost,
    catalog.revisions_grow: forgeries.revision_reused,
    catalog.retries_count_once: forgeries.retry_made_again,
    catalog.refusals_change_nothing: forgeries.refused_write_made,
    catalog.refused_puts_change_nothing: forgeries.refused_put_made,
    catalog.full_disks_stop_members: forgeries.full_disk_ignored,
    catalog.no_quorum_no_bound: forgeries.everything_bounded,
    catalog.no_quorum_no_reply: forgeries.every_call_succeeds,
    catalog.trespassers_are_refused: forgeries.every_call_succeeds,
    catalog.impostors_are_not_heard: claim(_widened, lambda d: {"reason": "duplicate_source"}),
}
FAR_CHECKS = {
    speed.a_lost_region_is_flagged_soon: delivered_late(speed.FLAGGED_US),
    speed.the_other_region_carries_on: delivered_late(speed.FAILED_OVER_US),
    speed.regions_rejoin_soon: delivered_late(speed.RECOVERED_US),
}


def judge(folder):
    """A check passes if it looked at something, found no breach, and noticed its forgery."""
    record = Record(folder)
    checks = CHECKS | FAR_CHECKS if record.begin["far"] else CHECKS
    statuses = Counter(answer["data"]["status"] for answer in record.answers)
    writes = sum(map(len, record.writes.values()))
    print(f"{len(record.faults)} faults, {writes} writes, answers delivered: {dict(statuses)}")
    for what in sorted({stall["what"] for stall in record.stalls}):
        delays_s = [stall["delay_us"] / 1e6 for stall in record.stalls if stall["what"] == what]
        print(f"The {what} stalled {len(delays_s)} times, for up to {max(delays_s):.1f} s")
    print(f"{'check':32}{'looked at':>10}{'breaches':>10}  forgery")
    failed = 0
    # Forked workers inherit the record, which is too large to send to them.
    workers = multiprocessing.get_context("fork").Pool(WORKERS, _inherit, [record])
    with workers, open(folder / "breaches.jsonl", "w") as log:
        for check, (looked_at, breaches, noticed) in zip(checks, workers.imap(_try, checks)):
            log.writelines(json.dumps([check.__name__, each]) + "\n" for each in breaches)
            outcome = "noticed" if noticed else "MISSED"
            print(f"{check.__name__:32}{looked_at:10}{len(breaches):10}  {outcome}", flush=True)
            failed += bool(breaches or not looked_at or not noticed)
    print(f"{len(checks) - failed} passed, {failed} failed")
    return not failed


def _inherit(record):
    global _record
    _record = record


def _try(check):
    results = list(check(_record))
    breaches = [evidence for kept, evidence in results if not kept]
    return len(results), breaches, _notices(check, (CHECKS | FAR_CHECKS)[check], _record)


def _notices(check, forge, record):
    forged = copy.copy(record)
    # An answer to a query that nobody put is a breach already, and nothing to build a forgery on.
    forged.claims = list(filter(record.put_of, record.claims))
    try:
        forge(forged)
    except StopIteration:  # The record has nothing of the kind to tamper with.
        return False
    return not all(kept for kept, _ in check(forged))
