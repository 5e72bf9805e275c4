"""Promises about who is missing and why, which is what an operator acts on."""

import math
from collections import Counter
from collections.abc import Iterator
from typing import Any

from .record import Record
from .results import allowed_width, is_witnessed, results, selects_site
from .timing import HANDOVER_US, RECOVERY_US
from .truth import BEAT_US

MAX_NAMES = 100
# Where several reasons apply, the last is given.
GRAVITY = ["value_too_large", "value_unknown", "source_silent", "duplicate_source", "zone_silent"]
# For a twin to say hello, and learn the time.
INTRODUCTION_US = 500_000
# For a new query to reach the relays of a far zone, and their evidence to come back.
WARM_UP_US = 3 * BEAT_US


def reasons_are_possible(record):
    """However many faults overlap, a reason must fit the answer and the servers that it names."""
    for r in results(record, "widened", "unavailable"):
        if r.rosters and not _says_it_heard_nobody(r.answer):
            yield any(_is_possible(r, members) for members in r.rosters), r.evidence
    for answer in filter(_says_it_heard_nobody, record.answers):
        yield _may_have_heard_nobody(record, answer), answer


def _says_it_heard_nobody(answer: dict[str, Any]) -> bool:
    said = tuple(map(answer["data"].get, ("status", "reason", "members")))
    return said == ("unavailable", "zone_silent", 0)


def _may_have_heard_nobody(record: Record, answer: dict[str, Any]) -> bool:
    """It must name every zone that it selects, and its coordinator must just have restarted."""
    sites = {labels["site"] for labels in map(record.truth.labels.get, record.begin["founders"])}
    unnamed = sites.difference(answer["data"].get("unheard_zones", ()))
    names_all = any(
        not any(selects_site(where, site) for site in unnamed)
        for where in record.selectors_of(answer)
    )
    asked = {answer["to"]} if "to" in answer else set(record.end["coordinators"])
    return names_all and any(
        fault["from_us"] < answer["at_us"] < fault["at_us"] + RECOVERY_US
        for fault in record.faults
        if fault["name"] == "kill" and not asked.isdisjoint(fault["hosts"])
    )


def _is_possible(r, members):
    missing, named = r.said["missing"], r.said.get("missing_sources", ())
    match r.said["reason"]:
        case "too_wide" | "clock_uncertain":
            intervals = [r.said, *r.said.get("ranking", ())]
            return not missing and any(_is_too_wide(r.query, each) for each in intervals)
        case "source_late":
            return not missing and all((r.said.get("within_bound"), r.answer["data"].get("late")))
        case "value_unknown":
            return missing > 0 and all(map(r.may_be_unknown, named))
        case "zone_silent":
            by_zone = Counter(r.truth.labels[id]["site"] for id in members)
            return missing >= min(by_zone.values(), default=1) if missing else r.lacks_a_list
        case "source_silent" | "duplicate_source":
            return missing > 0
        case "warming_up":
            return missing > 0  # `only_new_queries_warm_up` limits when it may be given.
        case "value_too_large":
            return any(map(r.may_be_too_large, members))
        case "not_enrolled":
            is_joining = any(r.truth.may_be_pending(id, r.at_us) for id in members)
            is_joining |= bool(r.named & r.claimants)
            return missing > 0 and (is_joining or not r.truth.expected.isdisjoint(members))
        case "no_members":
            return not members
        case "catalog_unconfirmed":
            return True  # The checks of bystanders and of recovery limit when it may be given.
        case "expired":
            return "library" in r.answer
    # No divisor is near zero, and the other reasons are of a whole answer.
    return False


def _is_too_wide(query, interval):
    return interval["hi"] - interval["lo"] > allowed_width(query, interval) * (1 - 1e-12)


def heard_zones_are_not_blamed(record: Record) -> Iterator[tuple[bool, object]]:
    """Other checks excuse an answer for the zones that it names as unheard. It may not name one
    whose servers its stream has already shown to have reported for that instant. Queries of series
    are left out, since their threads may be behind."""
    zones = {id: {one[:2] for one in members} for id, members in record.steady_members().items()}
    heard_us: dict[tuple, int] = {}
    for answer in (a for a in record.answers if a["actor"].startswith("watcher")):
        data = answer["data"]
        instant = answer["actor"], answer["stream"], data.get("timestamp_us")
        for zone in zones.get(data["query"], ()) if data["status"] == "bounded" else ():
            heard_us.setdefault((*instant, zone), answer["at_us"])
        is_of_gauges = "text" not in (record.put_of(answer) or {}).get("query", {})
        is_excused = is_of_gauges and data.get("reason") == "zone_silent"
        for zone in data.get("unheard_zones", ()) if is_excused else ():
            was_heard = heard_us.get((*instant, zone), math.inf) + HANDOVER_US < answer["at_us"]
            yield not was_heard, (zone, answer)


def only_new_queries_warm_up(record):
    """For a few beats after the put, or after a fault that was under way then and can have kept
    the query from a relay."""
    for r in results(record, "widened", "unavailable"):
        is_warming = r.said["reason"] == "warming_up"
        yield not is_warming or r.at_us <= _warm_us(record, record.put_of(r.answer)), r.evidence


def _warm_us(record, put):
    from_us, until_us = put["sent_us"], put["at_us"] + BEAT_US
    delays = (f for f in record.faults if f["began_us"] < until_us and from_us < f["at_us"])
    ends_us = [fault["at_us"] for fault in delays if "harms_only" not in fault]
    return max([put["at_us"], *ends_us]) + WARM_UP_US


def the_missing_are_named(record):
    """A list that is as long as the count has everyone who was certainly missing."""
    for r in results(record, "widened", "unavailable"):
        named = r.said.get("missing_sources", ())
        if named and len(named) == r.said["missing"] and "divisor" not in r.query and r.rosters:
            unnamed = (set(members).difference(named) for members in r.rosters)
            is_complete = any(not any(map(r.lacks, others)) for others in unnamed)
            yield is_complete and len(set(named)) == len(named), r.evidence


def only_the_guilty_are_blamed(record):
    """During a fault that is made alone, the names are its victims', and the reason is theirs. On
    lossy links the catalog may be confirmed late. `bystanders_stay_bounded` fails if that lasts."""
    excused = ["catalog_unconfirmed"] if record.begin["links"] == "lossy" else []
    for fault in (fault for fault in record.faults if fault.get("harms_only")):
        reasons = fault["harms_only"]
        for answer in record.answers_during(fault["from_us"], fault["at_us"]):
            data = answer["data"]
            if data.get("missing"):
                named = set(data.get("missing_sources", ()))
                early = _before_twins_are_known(record, reasons, data["timestamp_us"])
                true_reasons = (_gravest(each, named) for each in (reasons, early))
                is_right = (
                    len(named) == min(data["missing"], MAX_NAMES)
                    and named <= reasons.keys()
                    and data["reason"] in (*true_reasons, *excused)
                )
                yield is_right, answer


def _before_twins_are_known(record, reasons, at_us):
    """A twin that has only said hello is taken for a restart, which has yet to report."""
    twins = record.truth.twins.items()
    new = [id for id, (from_us, _) in twins if from_us <= at_us < from_us + INTRODUCTION_US]
    return reasons | dict.fromkeys(new, "source_silent")


def _gravest(reasons, named):
    return max(map(reasons.get, named), key=GRAVITY.index)


def no_quorum_is_said(record):
    true_reasons = ("catalog_unconfirmed", "no_current_answer")
    for fault in (fault for fault in record.faults if "no_agreement" in fault):
        for answer in record.answers_during(fault["from_us"], fault["at_us"]):
            if not is_witnessed(record, answer, fault):
                yield answer["data"].get("reason") in true_reasons, answer


def twins_are_missing(record):
    """Once both have had a beat to report for, their queries count the id as missing."""
    members = record.steady_members()
    for id, (from_us, until_us) in record.truth.twins.items():
        for answer in record.answers_during(from_us + INTRODUCTION_US + BEAT_US, until_us):
            data = answer["data"]
            if id in members.get(data["query"], ()) and data.get("members"):
                yield data["status"] != "bounded" and id in data.get("missing_sources", ()), answer


def only_the_dead_are_retired(record):
    return _lack_only_the_dead(record, record.rosters)


def retirement_keeps_its_limits(record):
    """After a partition, and after one silence more than 1% of the fleet, the silent are listed."""
    return _lack_only_the_dead(record, record.limited_rosters)


def _lack_only_the_dead(record, rosters):
    for roster in rosters:
        dead = {death["id"] for death in record.abandoned if death["at_us"] < roster["at_us"]}
        for id in record.begin["founders"]:
            yield (id in roster["sources"]) != (id in dead), (id, roster["at_us"])
