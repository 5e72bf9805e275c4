"""Promises about maintenance and the inventory. `members_count_once` holds every answer to them."""

from .results import results, results_in
from .truth import BEAT_US


def _confirmed(record, from_us, until_us):
    for r in results(record):
        if from_us <= r.at_us < until_us and not r.is_unconfirmed:
            yield r


def _selected(r, window):
    return window.sources.intersection(r.truth.possible_members(r.where, 0)[0])


def _excludes_the_windows(r):
    """Those in effect at its instant. One that is just taking effect may count or not."""
    current = [window for window in r.truth.windows if window.from_us <= r.at_us < window.until_us]
    sure = {id for w in current if w.settled_us <= r.at_us for id in _selected(r, w)}
    possible = {id for window in current for id in _selected(r, window)}
    return len(sure) <= r.said.get("excluded", 0) <= len(possible) and sure.isdisjoint(r.named)


def maintenance_is_counted(record):
    """Its servers are in `excluded`, and are not missing."""
    for window in record.truth.windows:
        for r in _confirmed(record, window.settled_us, window.until_us):
            yield _excludes_the_windows(r), r.evidence


def maintenance_ends_on_time(record):
    """From the stated beat its servers are members again, whatever was down at the time."""
    for window in record.truth.windows:
        for r in _confirmed(record, window.until_us, window.until_us + BEAT_US):
            if _selected(r, window):
                yield bool(r.rosters) and _excludes_the_windows(r), r.evidence


def the_expected_are_missing(record):
    for fault in record.faults_with("expected"):
        id = fault["expected"]
        for r in results_in(record, record.answers_during(fault["from_us"], fault["at_us"])):
            if id in r.truth.possible_members(r.where, r.at_us)[0]:
                is_named = id in r.named and r.said.get("reason") == "not_enrolled"
                yield is_named and r.said["status"] == "widened", r.evidence
