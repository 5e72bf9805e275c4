"""Promises about who is missing and why, which is what an operator acts on."""

from collections import Counter

from .truth import BEAT_US
from .values import allowed_width, estimates

MAX_NAMES = 100
# Where several reasons apply, the last is given.
GRAVITY = ["value_unknown", "source_silent", "duplicate_source", "zone_silent"]
# For a twin to say hello, and learn the time.
INTRODUCTION_US = 500_000


def reasons_are_possible(record):
    """However many faults overlap, a reason must fit the answer and the servers that it names."""
    for e in estimates(record, "widened", "unavailable"):
        if e.rosters:
            yield any(_is_possible(e, members) for members in e.rosters), e.evidence


def _is_possible(e, members):
    missing, named = e.said["missing"], e.said.get("missing_sources", ())
    match e.said["reason"]:
        case "too_wide":
            intervals = [e.said, *e.said.get("ranking", ())]
            return not missing and any(_is_too_wide(e.query, each) for each in intervals)
        case "value_unknown":
            return missing > 0 and all(_may_be_unknown(e, id) for id in named)
        case "zone_silent":
            return missing >= min(Counter(e.truth.labels[id]["site"] for id in members).values())
        case "source_silent" | "duplicate_source":
            return missing > 0
        case "expired":
            return "library" in e.answer
    # No selector is empty, no divisor near zero, and the other reasons are of a whole answer.
    return False


def _is_too_wide(query, interval):
    return interval["hi"] - interval["lo"] > allowed_width(query, interval) * (1 - 1e-12)


def _may_be_unknown(e, id):
    """At some time within a beat of the instant, since an agent may be that unsure of it."""
    for metric in {e.query["metric"], e.query.get("divisor", e.query["metric"])}:
        least, greatest = e.truth.whole_range(metric)
        held = e.truth.held(id, metric, e.at_us - BEAT_US, e.at_us + BEAT_US)
        if not all(least <= value <= greatest for value in held):
            return True
    return False


def the_missing_are_named(record):
    """A list that is as long as the count has everyone who was certainly missing."""
    for e in estimates(record, "widened", "unavailable"):
        named = e.said.get("missing_sources", ())
        if named and len(named) == e.said["missing"] and "divisor" not in e.query and e.rosters:
            unnamed = (set(members).difference(named) for members in e.rosters)
            is_complete = any(not any(map(e.lacks, others)) for others in unnamed)
            yield is_complete and len(set(named)) == len(named), e.evidence


def _answers_during(record, from_us, until_us):
    for answer in record.answers:
        if from_us < answer["data"].get("timestamp_us", 0) and answer["at_us"] < until_us:
            # The Python client gives this reason of its own, to an answer that it withdraws.
            if not ("library" in answer and answer["data"].get("reason") == "expired"):
                yield answer


def only_the_guilty_are_blamed(record):
    """During a fault that is made alone, the names are its victims', and the reason is theirs."""
    for fault in (fault for fault in record.faults if fault.get("harms_only")):
        reasons = fault["harms_only"]
        for answer in _answers_during(record, fault["from_us"], fault["at_us"]):
            data = answer["data"]
            if data.get("missing"):
                named = set(data.get("missing_sources", ()))
                is_right = (
                    len(named) == min(data["missing"], MAX_NAMES)
                    and named <= reasons.keys()
                    and data["reason"] == max(map(reasons.get, named), key=GRAVITY.index)
                )
                yield is_right, answer


def no_quorum_is_said(record):
    true_reasons = ("catalog_unconfirmed", "no_current_answer")
    for fault in (fault for fault in record.faults if "no_quorum" in fault):
        for answer in _answers_during(record, fault["from_us"], fault["at_us"]):
            yield answer["data"].get("reason") in true_reasons, answer


def twins_are_missing(record):
    """Once both have had a beat to report for, their queries count the id as missing."""
    members = record.steady_members()
    for id, (from_us, until_us) in record.truth.twins.items():
        for answer in _answers_during(record, from_us + INTRODUCTION_US + BEAT_US, until_us):
            data = answer["data"]
            if id in members.get(data["query"], ()) and data.get("members"):
                yield data["status"] != "bounded" and id in data.get("missing_sources", ()), answer


def only_the_dead_are_retired(record):
    dead = {death["id"] for death in record.abandoned}
    for roster in record.rosters:
        for id in record.begin["founders"]:
            yield (id in roster["sources"]) != (id in dead), id
