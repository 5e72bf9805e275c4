"""Promises about queries of labelled series."""

import itertools
import math
from dataclasses import dataclass

from .results import Result
from .shapes import SHAPES, TOP, by_customer_of, latency_bucket

# The audit's own arithmetic is in floating point.
ROUNDING = 1e-9
# An answer is not judged if more pages than this were being replaced at its very instant.
MOST_IN_DOUBT = 6
BOUNDS = {"busy": lambda lo: 2}
OPEN_WHILE_MISSING = ("total", "by_customer", "max_by_site", "busy")
OF_TWO_EXPRESSIONS = ("error_share", "all_but_max", "share")


@dataclass
class SeriesResult(Result):
    pages: dict

    @property
    def is_judged(self):
        held = (self.pages[id].held(self.at_us) for roster in self.rosters[:1] for id in roster)
        return sum(len(pages) > 1 for pages in held) <= MOST_IN_DOUBT

    def worlds(self, rosters):
        """Each list of pages that the members can have had."""
        for members in rosters:
            yield from itertools.product(*(self.pages[id].held(self.at_us) for id in members))

    def is_true(self, interval, rosters, true_span=None):
        true_span = true_span or SHAPES[self.query["shape"]]
        spans = (true_span(pages, self.said.get("labels")) for pages in self.worlds(rosters))
        return any(span is None or _covers(interval, *span) for span in spans)

    def lacks(self, id):
        held = self.pages[id].held(self.at_us)
        return self.is_silent(id) or all(page.has_failed for page in held)


def _covers(interval, low, high):
    return interval["lo"] <= low * (1 + ROUNDING) and high * (1 - ROUNDING) <= interval["hi"]


def _result(record, answer, said):
    query = record.put_of(answer)["query"]
    site = [["site", "=", said["labels"]["site"]]] if "site" in said.get("labels", ()) else []
    return SeriesResult(record.truth, answer, query, said, query["where"] + site, record.pages)


def _results(record, *statuses):
    for answer in record.series_claims:
        for said in answer["data"].get("groups", [answer["data"]]):
            if said["status"] in statuses and (r := _result(record, answer, said)).is_judged:
                yield r


def _whole_answers(record, shape):
    for answer in record.series_claims:
        r = _result(record, answer, answer["data"])
        if r.query["shape"] == shape and r.is_judged:
            yield r


def bounded_series_are_true(record):
    for r in _results(record, "bounded"):
        yield r.is_true(r.said, r.rosters), r.evidence


def widened_series_are_true(record):
    for r in _results(record, "widened"):
        yield r.is_true(r.said, r.rosters), r.evidence


def reported_series_are_true(record):
    """A member that lacks just one of a formula's server expressions stays in the other."""
    for r in _results(record, "widened"):
        if "reported" in r.said and r.names_all:
            if r.query["shape"] not in OF_TWO_EXPRESSIONS or all(map(r.is_silent, r.named)):
                yield r.is_true(r.said["reported"], r.reporters), r.evidence


def buckets_are_true(record):
    """Only an answer that is not bounded may leave its bucket out."""
    for r in _whole_answers(record, "latency"):
        if "bucket" in r.said:
            yield r.is_true(r.said["bucket"], r.rosters, latency_bucket), r.evidence
        elif r.said["status"] == "bounded":
            yield False, r.evidence


def bounded_series_are_narrow(record):
    for r in _results(record, "bounded"):
        allowed = BOUNDS.get(r.query["shape"], lambda lo: 0.1 * lo)
        intervals = [r.said, *r.said.get("ranking", ())]
        widths = ((each["hi"] - each["lo"], allowed(each["lo"])) for each in intervals)
        yield all(width <= most * (1 + ROUNDING) for width, most in widths), r.evidence


def silence_widens_every_group(record):
    """A member that is silent, or whose input has failed, may have any value in any group."""
    for r in _results(record, "bounded", "widened"):
        if lacking := min((sum(map(r.lacks, members)) for members in r.rosters), default=0):
            is_open = r.said["hi"] == math.inf or r.query["shape"] not in OPEN_WHILE_MISSING
            is_counted = r.said["status"] == "widened" and r.said["missing"] >= lacking
            yield is_open and is_counted, r.evidence


def series_groups_are_complete(record):
    """One that a bounded answer lacks is gone."""
    for r in _whole_answers(record, "by_customer"):
        if r.said["status"] == "bounded":
            listed = sorted(group["labels"]["customer"] for group in r.said["groups"])
            yield any(sorted(by_customer_of(p)) == listed for p in r.worlds(r.rosters)), r.evidence


def series_rankings_are_true(record):
    for r in _whole_answers(record, "top"):
        if "ranking" in r.said:
            worlds = map(by_customer_of, r.worlds(r.rosters))
            yield any(_is_ranked_truly(r.said, totals) for totals in worlds), r.evidence


def _is_ranked_truly(said, totals):
    listed = {ranked["labels"]["customer"]: ranked for ranked in said["ranking"]}
    for customer, ranked in listed.items():
        total = totals[customer]
        rank = 1 + sum(other > total for other in totals.values())
        is_in_place = ranked["best_rank"] <= rank <= ranked["worst_rank"]
        if not (is_in_place and _covers(ranked, total, total)):
            return False
    is_full = said["status"] != "bounded" or len(listed) == min(TOP, len(totals))
    return is_full and all(totals[c] <= said["hi"] for c in totals.keys() - listed.keys())
