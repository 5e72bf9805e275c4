"""The list of checks, each with its forgery, and the table of results."""

import copy
import json
from collections import Counter

from . import catalog, forgeries, timing, values
from .forgeries import beside, claim, with_status
from .record import Record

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
    values.rankings_are_true: forgeries.misranked,
    values.alerts_are_certain: forgeries.false_alarm,
    values.peaks_were_reached: forgeries.peak_overstated,
    values.notices_are_true: forgeries.notice_overstated,
    timing.streams_keep_order: forgeries.step_back("watcher-c1"),
    timing.resumed_streams_keep_order: forgeries.step_back("roamer"),
    timing.library_keeps_order: forgeries.step_back("library"),
    timing.nothing_is_from_the_future: claim(_bounded, lambda d: {"timestamp_us": d["expires_us"]}),
    timing.nothing_expired_is_delivered: forgeries.too_lasting,
    timing.library_withdraws_in_time: forgeries.withdrawals_lost,
    timing.fresh_is_fresh: forgeries.stale_for_fresh,
    timing.bystanders_stay_bounded: forgeries.nothing_bounded,
    timing.everything_recovers: forgeries.nothing_bounded,
    catalog.revisions_are_current: forgeries.replaced_revision,
    catalog.reads_are_linearizable: forgeries.write_lost,
    catalog.writes_survive: forgeries.write_lost,
    catalog.revisions_grow: forgeries.revision_reused,
    catalog.retries_count_once: forgeries.retry_made_again,
    catalog.no_quorum_no_bound: forgeries.everything_bounded,
    catalog.no_quorum_no_reply: forgeries.every_call_succeeds,
    catalog.trespassers_are_refused: forgeries.every_call_succeeds,
    catalog.impostors_are_not_heard: claim(_widened, lambda d: {"reason": "duplicate_source"}),
}


def judge(folder):
    """A check passes if it looked at something, found no breach, and noticed its forgery."""
    record = Record(folder)
    statuses = Counter(answer["data"]["status"] for answer in record.answers)
    writes = sum(map(len, record.writes.values()))
    print(f"{len(record.faults)} faults, {writes} writes, answers delivered: {dict(statuses)}")
    for what in sorted({stall["what"] for stall in record.stalls}):
        delays_s = [stall["delay_us"] / 1e6 for stall in record.stalls if stall["what"] == what]
        print(f"The {what} stalled {len(delays_s)} times, for up to {max(delays_s):.1f} s")
    print(f"{'check':32}{'looked at':>10}{'breaches':>10}  forgery")
    failed = 0
    with open(folder / "breaches.jsonl", "w") as log:
        for check, forge in CHECKS.items():
            results = list(check(record))
            breaches = [evidence for kept, evidence in results if not kept]
            log.writelines(json.dumps([check.__name__, each]) + "\n" for each in breaches)
            noticed = _notices(check, forge, record)
            outcome = "noticed" if noticed else "MISSED"
            print(f"{check.__name__:32}{len(results):10}{len(breaches):10}  {outcome}", flush=True)
            failed += bool(breaches or not results or not noticed)
    print(f"{len(CHECKS) - failed} passed, {failed} failed")
    return not failed


def _notices(check, forge, record):
    forged = copy.copy(record)
    try:
        forge(forged)
    except StopIteration:  # The record has nothing of the kind to tamper with.
        return False
    return not all(kept for kept, _ in check(forged))
