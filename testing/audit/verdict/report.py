"""The list of checks, each with its forgery, and the table of results."""

import copy
import gc
import json
import multiprocessing
import os
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

from . import absences, alerts, catalog, daemon_forgeries, endurance, forgeries, inputs, membership
from . import reasons, restarts, security, security_forgeries, series, series_forgeries, speed
from . import applications, living, outages, relapses, timing, upheavals, values
from .forgeries import (
    beside,
    claim,
    delivered_late,
    every_answer_lacks,
    every_answer_says,
    with_status,
)
from .record import AttackedRecord, DaemonRecord, GuestRecord, LivingRecord, Record
from .record import OutageRecord, RelapseRecord, SeriesRecord

WORKERS = 4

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
    absences.outliers_count_as_they_are: forgeries.outlier_thrown_away,
    absences.silent_outliers_stay_open: forgeries.outlier_forgotten,
    absences.the_missing_cost_their_own_range: forgeries.limit_ignored,
    absences.all_the_missing_are_listed: forgeries.list_of_missing_cut_short,
    absences.within_bound_is_exact: every_answer_lacks("within_bound"),
    absences.act_on_is_exact: forgeries.usable_beyond_tolerance,
    absences.tolerated_losses_stay_usable: every_answer_lacks("act_on"),
    absences.alerts_over_reported_are_true: forgeries.false_alarm_over_reported,
    absences.tolerant_alerts_are_decided: every_answer_says(alert="unknown"),
    absences.no_witness_is_overlooked: forgeries.silence_clears_alerts,
    absences.empty_alerts_are_unknown: every_answer_says(alert="clear"),
    absences.unconfirmed_answers_are_open: forgeries.unconfirmed_but_closed,
    absences.no_quorum_is_not_blind: every_answer_lacks("reported"),
    membership.maintenance_is_counted: every_answer_lacks("excluded"),
    membership.maintenance_ends_on_time: forgeries.maintenance_overstays,
    membership.the_expected_are_missing: forgeries.everything_bounded,
    reasons.reasons_are_possible: claim(_widened, lambda d: {"missing": 1, "reason": "too_wide"}),
    reasons.heard_zones_are_not_blamed: forgeries.heard_zone_blamed,
    reasons.only_new_queries_warm_up: forgeries.old_query_warms_up,
    reasons.the_missing_are_named: every_answer_says(missing=1, missing_sources=["z1-0"]),
    reasons.only_the_guilty_are_blamed: every_answer_says(reason="source_silent"),
    reasons.no_quorum_is_said: every_answer_says(reason="zone_silent"),
    reasons.twins_are_missing: forgeries.everything_bounded,
    reasons.only_the_dead_are_retired: forgeries.live_server_retired,
    reasons.retirement_keeps_its_limits: forgeries.partition_retired,
    timing.streams_keep_order: forgeries.step_back("watcher-c1"),
    timing.resumed_streams_keep_order: forgeries.step_back("roamer"),
    timing.library_keeps_order: forgeries.step_back("library"),
    timing.nothing_is_from_the_future: claim(_bounded, lambda d: {"timestamp_us": d["expires_us"]}),
    timing.nothing_expired_is_delivered: forgeries.too_lasting,
    timing.library_withdraws_in_time: forgeries.withdrawals_lost,
    timing.a_new_lease_waits: forgeries.no_pause_for_a_new_lease,
    timing.estimates_are_not_answers: forgeries.estimate_of_an_old_answer,
    timing.fresh_is_fresh: forgeries.stale_for_fresh,
    timing.bystanders_stay_bounded: forgeries.nothing_bounded,
    timing.everything_recovers: forgeries.nothing_bounded,
    timing.doubt_recovers: forgeries.one_agent_in_doubt,
    speed.silences_are_flagged_soon: delivered_late("flagged_us"),
    speed.silences_are_over_soon: delivered_late("recovered_us"),
    speed.failovers_are_quick: delivered_late("failed_over_us"),
    speed.stranded_zones_move: forgeries.stranded_zone_stays_dark,
    speed.adoptions_are_quick: delivered_late("failed_over_us"),
    speed.adopted_zones_do_not_return: forgeries.zones_given_back,
    speed.stranded_owners_gain_no_zone: forgeries.another_zone_gained,
    speed.stranded_owners_inherit_no_zone: forgeries.zone_left_to_the_stranded_owner,
    speed.the_unreachable_get_no_zone: forgeries.zone_given_to_the_unreachable,
    speed.lateness_hides_no_silence: forgeries.silences_left_to_expire,
    speed.known_silences_do_not_wait: delivered_late("flagged_us"),
    catalog.revisions_are_current: forgeries.replaced_revision,
    catalog.reads_are_linearizable: forgeries.write_lost,
    catalog.writes_survive: forgeries.write_lost,
    catalog.nothing_stays_pending: forgeries.always_pending,
    catalog.warnings_are_true: forgeries.warnings_left_out,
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
    speed.a_lost_region_is_flagged_soon: delivered_late("flagged_us"),
    speed.the_other_region_carries_on: delivered_late("failed_over_us"),
    speed.regions_rejoin_soon: delivered_late("recovered_us"),
}
# Those that ask nothing of the drills, or of watchers that take every query.
_FOR_ANY_CLUSTER = [
    *(values.bounded_is_true, values.widened_is_true, values.bounded_is_narrow),
    *(values.reported_is_true, values.others_give_a_reason, values.members_count_once),
    *(values.groups_are_complete, values.no_evidence_is_missing, values.lapsed_leases_show),
    *(values.rankings_are_true, values.alerts_are_certain, values.peaks_were_reached),
    *(timing.streams_keep_order, timing.resumed_streams_keep_order, timing.fresh_is_fresh),
    *(timing.nothing_is_from_the_future, timing.nothing_expired_is_delivered),
    *(timing.estimates_are_not_answers, reasons.the_missing_are_named),
    *(catalog.revisions_are_current, catalog.revisions_grow, catalog.writes_survive),
    *(catalog.reads_are_linearizable, catalog.no_quorum_no_bound, catalog.no_quorum_no_reply),
    catalog.nothing_stays_pending,
]
SERIES_CHECKS = {check: CHECKS[check] for check in _FOR_ANY_CLUSTER} | {
    series.bounded_series_are_true: series_forgeries.rate_beside,
    series.widened_series_are_true: series_forgeries.missing_taken_as_zero,
    series.reported_series_are_true: series_forgeries.reported_beside,
    series.buckets_are_true: series_forgeries.bucket_as_narrow_as_the_number,
    series.bounded_series_are_narrow: series_forgeries.too_wide,
    series.silence_widens_every_group: series_forgeries.last_group_bounded,
    series.series_groups_are_complete: series_forgeries.group_left_out,
    series.series_rankings_are_true: series_forgeries.leader_demoted,
    alerts.no_alert_is_lost: series_forgeries.alert_never_sent,
    alerts.no_alert_is_left_firing: series_forgeries.alerts_never_end,
    alerts.no_alert_is_falsely_resolved: series_forgeries.alerts_flap,
    alerts.no_alert_is_false: series_forgeries.alerts_flap,
    alerts.alerts_blame_the_culprit: series_forgeries.bystander_blamed,
    alerts.alerts_carry_their_labels: series_forgeries.annotations_dropped,
    alerts.labels_are_stored_as_sent: series_forgeries.labels_dropped,
    alerts.labels_survive: series_forgeries.annotations_lost,
    restarts.safe_restarts_are_safe: series_forgeries.one_watch_stays_widened,
    restarts.the_needed_are_not_safe: series_forgeries.everything_is_safe,
    restarts.shared_queries_recover: series_forgeries.one_watch_stays_widened,
}
ATTACK_CHECKS = CHECKS | {
    security.attacks_get_their_due_reply: security_forgeries.attack_succeeds,
    security.refused_attacks_change_nothing: security_forgeries.lease_changed,
    security.deploys_keep_their_limits: security_forgeries.race_won_twice,
    security.hostile_queries_break_nothing: security_forgeries.query_fails,
    security.thieves_get_only_their_due: security_forgeries.key_given_away,
    security.joiners_are_counted: security_forgeries.joiner_left_out,
    security.refused_runs_are_missed: every_answer_lacks("missing_sources"),
}
_BESIDE_DAEMONS = [
    *(values.bounded_is_true, values.widened_is_true, values.members_count_once),
    *(timing.streams_keep_order, timing.nothing_expired_is_delivered, catalog.writes_survive),
    *(timing.bystanders_stay_bounded, security.attacks_get_their_due_reply),
]
DAEMON_CHECKS = {check: ATTACK_CHECKS[check] for check in _BESIDE_DAEMONS} | {
    inputs.bounded_inputs_are_true: daemon_forgeries.rate_stuck_at_zero,
    inputs.widened_inputs_are_true: daemon_forgeries.missing_taken_as_zero,
    inputs.reported_inputs_are_true: daemon_forgeries.one_of_two_kept,
    inputs.matched_series_stay_apart: daemon_forgeries.series_merged,
    inputs.calm_inputs_are_bounded: daemon_forgeries.one_input_stays_unknown,
    endurance.pages_outlast_silence: daemon_forgeries.pages_restarted,
    endurance.pages_come_and_go_in_time: daemon_forgeries.canary_never_sent,
    endurance.others_reads_go_on: daemon_forgeries.reads_slowed,
    endurance.deletes_always_work: daemon_forgeries.delete_unanswered,
}
_FOR_RELAPSES = [
    *(values.bounded_is_true, values.widened_is_true, values.bounded_is_narrow),
    *(values.reported_is_true, values.members_count_once, values.groups_are_complete),
    *(values.no_evidence_is_missing, values.rankings_are_true, values.alerts_are_certain),
    *(timing.streams_keep_order, timing.nothing_expired_is_delivered, timing.fresh_is_fresh),
    *(timing.bystanders_stay_bounded, absences.silent_outliers_stay_open),
    *(catalog.revisions_are_current, catalog.revisions_grow, catalog.writes_survive),
    *(catalog.reads_are_linearizable, security.attacks_get_their_due_reply),
    *(endurance.pages_outlast_silence, endurance.pages_come_and_go_in_time),
    endurance.others_reads_go_on,
]
RELAPSE_CHECKS = {check: (ATTACK_CHECKS | DAEMON_CHECKS)[check] for check in _FOR_RELAPSES} | {
    relapses.the_absent_are_missed: relapses.absence_overlooked,
    relapses.absences_end: relapses.absence_goes_on,
    relapses.no_gauge_hides_series: relapses.series_hidden,
    relapses.held_writes_undo_nothing: relapses.held_write_made,
    relapses.spikes_page_nobody: relapses.spike_paged,
    relapses.members_rejoin: relapses.member_kept_out,
}
_BESIDE_GUESTS = [
    *(values.bounded_is_true, values.widened_is_true, values.bounded_is_narrow),
    *(values.reported_is_true, values.members_count_once, values.groups_are_complete),
    *(values.rankings_are_true, values.alerts_are_certain, timing.fresh_is_fresh),
    *(timing.streams_keep_order, timing.nothing_expired_is_delivered),
    *(timing.nothing_is_from_the_future, timing.bystanders_stay_bounded),
    *(catalog.revisions_are_current, catalog.revisions_grow, catalog.writes_survive),
    *(catalog.reads_are_linearizable, endurance.pages_come_and_go_in_time),
]
_GUEST_CHECKS = {check: (CHECKS | DAEMON_CHECKS)[check] for check in _BESIDE_GUESTS}
APPLICATION_CHECKS = _GUEST_CHECKS | applications.CHECKS
UPHEAVAL_CHECKS = _GUEST_CHECKS | upheavals.CHECKS
_BESIDE_LIVES = _GUEST_CHECKS | {endurance.pages_outlast_silence: daemon_forgeries.pages_restarted}
LIVING_CHECKS = _BESIDE_LIVES | living.CHECKS
MOVE_CHECKS = _BESIDE_LIVES | living.MOVE_CHECKS
_FOR_OUTAGES = [
    *_FOR_ANY_CLUSTER,
    *(check for check in SERIES_CHECKS if check.__module__ == series.__name__),
    *(timing.bystanders_stay_bounded, timing.everything_recovers),
    *(speed.silences_are_flagged_soon, speed.silences_are_over_soon),
    *(reasons.heard_zones_are_not_blamed, endurance.pages_come_and_go_in_time),
]
_ALL_SO_FAR = CHECKS | SERIES_CHECKS | DAEMON_CHECKS
OUTAGE_CHECKS = {check: _ALL_SO_FAR[check] for check in _FOR_OUTAGES} | outages.CHECKS
_FORGERIES = FAR_CHECKS | SERIES_CHECKS | ATTACK_CHECKS | DAEMON_CHECKS | RELAPSE_CHECKS
_FORGERIES |= APPLICATION_CHECKS | UPHEAVAL_CHECKS | LIVING_CHECKS | MOVE_CHECKS | OUTAGE_CHECKS


def judge(parts, is_whole):
    """A check passes if it found no breach in any part, and in some part it looked at something and
    noticed its forgery. Less than the whole audit lacks the faults that some checks need, so only
    a breach fails it."""
    at_once = max(1, len(os.sched_getaffinity(0)) // WORKERS)
    with ProcessPoolExecutor(at_once, multiprocessing.get_context("fork")) as judges:
        verdicts = list(judges.map(_judge_part, parts))
    print(f"{'check':34}{'looked at':>10}{'breaches':>10}  forgery")
    by_check = defaultdict(list)
    for name, counts in (entry for verdict in verdicts for entry in verdict.items()):
        by_check[name].append(counts)
    failed = 0
    for name, counts in by_check.items():
        looked_at, breaches, noticed = map(sum, zip(*counts))
        print(f"{name:34}{looked_at:10}{breaches:10}  {'noticed' if noticed else 'MISSED'}")
        failed += bool(breaches or (is_whole and not (looked_at and noticed)))
    for part, verdict in zip(parts, verdicts):
        broken = [f"{name} ({breaches})" for name, (_, breaches, _) in verdict.items() if breaches]
        print(f"{part.name}: {len(verdict) - len(broken)} of {len(verdict)} kept", *broken)
    print(f"{len(by_check) - failed} passed, {failed} failed")
    return not failed


def _judge_part(folder):
    """By check: how much it looked at, its breaches, and whether it noticed its forgery."""
    # A record is millions of objects with no cycles, which the collector would keep scanning.
    gc.disable()
    if folder.name == "series":
        record, checks = SeriesRecord(folder), SERIES_CHECKS
    elif folder.name == "attacks":
        record, checks = AttackedRecord(folder), ATTACK_CHECKS
    elif folder.name == "daemons":
        record, checks = DaemonRecord(folder), DAEMON_CHECKS
    elif folder.name == "relapses":
        record, checks = RelapseRecord(folder), RELAPSE_CHECKS
    elif folder.name == "applications":
        record, checks = GuestRecord(folder), APPLICATION_CHECKS
    elif folder.name == "upheavals":
        record, checks = GuestRecord(folder), UPHEAVAL_CHECKS
    elif folder.name == "living":
        record, checks = LivingRecord(folder), LIVING_CHECKS
    elif folder.name == "moves":
        record, checks = LivingRecord(folder), MOVE_CHECKS
    elif folder.name == "outages":
        record, checks = OutageRecord(folder), OUTAGE_CHECKS
    else:
        record = Record(folder)
        checks = CHECKS if record.begin["links"] == "near" else CHECKS | FAR_CHECKS
    gc.freeze()
    gc.enable()
    _describe(folder.name, record)
    verdict = {}
    # Forked workers inherit the record, which is too large to send to them.
    workers = multiprocessing.get_context("fork").Pool(WORKERS, _inherit, [record])
    with workers, open(folder / "breaches.jsonl", "w") as log:
        for check, (looked_at, breaches, noticed) in zip(checks, workers.imap(_try, checks)):
            log.writelines(json.dumps([check.__name__, each]) + "\n" for each in breaches)
            verdict[check.__name__] = looked_at, len(breaches), noticed
    return verdict


def _describe(part, record):
    statuses = Counter(answer["data"]["status"] for answer in record.answers)
    writes = sum(map(len, record.writes.values()))
    print(f"{part}: {len(record.faults)} faults, {writes} writes, {dict(statuses)}", flush=True)
    for what in sorted({stall["what"] for stall in record.stalls}):
        delays_s = [stall["delay_us"] / 1e6 for stall in record.stalls if stall["what"] == what]
        stalls = f"{len(delays_s)} times, for up to {max(delays_s):.1f} s"
        print(f"{part}: the {what} stalled {stalls}", flush=True)


def _inherit(record):
    global _record
    _record = record


def _try(check):
    results = list(check(_record))
    breaches = [evidence for kept, evidence in results if not kept]
    return len(results), breaches, _notices(check, _FORGERIES[check], _record)


def _notices(check, forge, record):
    forged = copy.copy(record)
    # An answer to a query that nobody put is a breach already, and nothing to build a forgery on.
    forged.claims = list(filter(record.put_of, record.claims))
    try:
        forge(forged)
    except StopIteration:  # The record has nothing of the kind to tamper with.
        return False
    return not all(kept for kept, _ in check(forged))
