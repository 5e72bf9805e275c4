"""Promises about order, expiry and recovery."""

import math
from bisect import bisect_left
from collections import defaultdict
from typing import Any

from .record import Record
from .results import results_in
from .truth import BEAT_US, LEASE_US

PAST_THE_LEASE_US = 1_000_000
# A beat is this much shorter than the lease.
GRACE_US = 200_000
VERDICT_US = 550_000
CLOCK_ERROR_US = 1_000
# From the Python client's decision to our reading of the clock, which may wait for a processor.
HANDOVER_US = 100_000
RECOVERY_US = 10 * BEAT_US
# A beat's answers are due when those of the last beat expire.
DUE_US = GRACE_US + PAST_THE_LEASE_US
# Witnesses confirm the queries of their zones within this long of a cut.
ALONE_US = 5_000_000
# The coordinator's 1 ms either way, the 8 ms of drift that makes an agent ask, and round trips.
DOUBT_MS = 12
# A reading is of its instant and of at least this long before, even by a perfect clock.
LEAST_COVERED_MS = 1


def _timestamp_us(answer):
    return answer["data"].get("timestamp_us", 0)


def _latest_expiry_us(record, answer):
    """The lease and a second after its beat: for an answer between beats, the one before."""
    instant_us = _timestamp_us(answer)
    return max(
        instant_us - instant_us % (lease_us - GRACE_US) + lease_us + PAST_THE_LEASE_US
        for lease_us in record.truth.leases.possible_us(instant_us, answer["at_us"])
    )


def _in_order(answers):
    latest_us = {}
    for answer in answers:
        key = answer["actor"], answer["stream"], answer["data"]["query"]
        yield _timestamp_us(answer) >= latest_us.get(key, 0), answer
        latest_us[key] = max(_timestamp_us(answer), latest_us.get(key, 0))


def streams_keep_order(record):
    return _in_order(a for a in record.answers if a["actor"].startswith("watcher"))


def resumed_streams_keep_order(record):
    return _in_order(a for a in record.answers if a["actor"] == "roamer")


def library_keeps_order(record):
    """Its watch is in order, and a read is no older than all that was delivered before it began."""
    answers = [answer for answer in record.answers if "library" in answer]
    yield from _in_order(answer for answer in answers if "stream" in answer)
    delivered_us, latest_us = defaultdict(lambda: [0]), defaultdict(lambda: [0])
    for answer in answers:
        id = answer["data"]["query"]
        known = bisect_left(delivered_us[id], answer.get("sent_us", answer["at_us"] - HANDOVER_US))
        yield _timestamp_us(answer) >= latest_us[id][known - 1], answer
        delivered_us[id].append(answer["at_us"])
        latest_us[id].append(max(latest_us[id][-1], _timestamp_us(answer)))


def nothing_is_from_the_future(record):
    for answer in record.answers:
        yield _timestamp_us(answer) <= answer["at_us"], answer


def nothing_expired_is_delivered(record):
    for answer in record.answers:
        data = answer["data"]
        if data["status"] != "unavailable":
            sent_us = answer.get("server_us") or answer["at_us"] - HANDOVER_US
            yield sent_us < data["expires_us"] <= _latest_expiry_us(record, answer), answer


def library_withdraws_in_time(record):
    """With no bounded answer about a silence, this is what flags it within 3 s."""
    standing = {}
    for answer in record.answers:
        if "library" in answer and "stream" in answer:
            id = answer["data"]["query"]
            last = standing.get(id)
            if last and last["data"]["status"] != "unavailable" and id in record.end["steady"]:
                due_us = _latest_expiry_us(record, last) + HANDOVER_US
                yield answer["at_us"] <= due_us, {"withdrawn": last, "by": answer}
            standing[id] = answer


def a_new_lease_waits(record):
    """No answer on a new lease is delivered while one that was bounded on the old is current. Every
    watcher has one again by the first beat after the old lease and a second, and its deadline."""
    old_us = LEASE_US
    for change in record.settings:
        new_us = change["lease_ms"] * 1000
        if new_us != old_us:
            yield from _pause_is_kept(record, change, old_us, new_us)
        old_us = new_us


def _pause_is_kept(record, change, old_us, new_us):
    due_us = change["at_us"] + old_us + new_us + 2 * PAST_THE_LEASE_US
    around = list(record.answers_during(change["sent_us"] - old_us - PAST_THE_LEASE_US, due_us))

    def is_old(answer: dict[str, Any]) -> bool:
        """Two leases can give the same expiry. The instant then tells which was in force."""
        is_new = _is_on_lease(answer, new_us) and _timestamp_us(answer) > change["at_us"]
        return _is_on_lease(answer, old_us) and not is_new

    earlier = [a["data"] for a in around if is_old(a)]
    expired_us = max((d["expires_us"] for d in earlier if d["status"] == "bounded"), default=0)
    later = [a for a in around if _is_on_lease(a, new_us) and not is_old(a)]
    for answer in later:
        yield answer["at_us"] >= expired_us - CLOCK_ERROR_US, (expired_us, answer)
    for watcher in record.watchers():
        yield any(answer["actor"] == watcher for answer in later), (watcher, change)


def _is_on_lease(answer, lease_us):
    data = answer["data"]
    beat_us = data["timestamp_us"] - data["timestamp_us"] % (lease_us - GRACE_US)
    is_its_expiry = data["expires_us"] == beat_us + lease_us + PAST_THE_LEASE_US
    return is_its_expiry and data["status"] != "unavailable"


def estimates_are_not_answers(record):
    """One has nothing that could pass for an answer, and follows its query's latest answer on the
    stream, only while that is bounded and current."""
    latest = {}
    events = [e for e in (*record.answers, *record.estimates) if e["actor"].startswith("watcher")]
    for event in sorted(events, key=lambda event: (event["at_us"], event["kind"])):
        key = event["actor"], event["stream"], event["data"]["query"]
        if event["kind"] == "answer":
            latest[key] = event
        else:
            yield key in latest and _follows(record, event["data"], latest[key]), event


def _follows(record, estimate, answer):
    data, query = answer["data"], record.put_of(answer)["query"]
    groups = [g for g in data.get("groups", [data]) if g.get("labels") == estimate.get("labels")]
    return (
        estimate.keys() <= {"query", "labels", "at_us", "answer_us", "value"}
        and estimate["answer_us"] == data["timestamp_us"]
        and estimate["at_us"] < data["expires_us"]
        and [group["status"] for group in groups] == ["bounded"]
        and query["kind"] in ("sum", "avg", "min", "max")
        and "without_estimates" not in query
    )


def fresh_is_fresh(record):
    for answer in record.answers:
        if answer.get("fresh"):
            yield _timestamp_us(answer) >= answer["sent_us"] - CLOCK_ERROR_US, answer


def is_whole(answer):
    """Whether it had every member's word in time. A value that jumps just at an instant can make
    a bound impossible to meet: that is too_wide. An answer gives only one group's reason."""
    data = answer["data"]
    return not data.get("late") and all(
        said["status"] == "bounded" or said.get("reason") in ("too_wide", "clock_uncertain")
        for said in (data, *data.get("groups", ()))
    )


def _lacks_only_claimants(record: Record, answer: dict[str, Any]) -> bool:
    """Each group that is not whole must lack a claimant, and nobody else. Where too many are
    missing to name, the unnamed may be only as many as the claimants."""
    put = record.put_of(answer)
    if not (record.notes["claimant"] and put and "where" in put["query"]):
        return False
    groups = results_in(record, [answer], "widened", "unavailable")
    lacking = [r for r in groups if not is_whole({"data": r.said})]
    return bool(lacking) and all(
        r.named <= r.claimants
        and 0 < r.said["missing"] <= len(r.claimants)
        and not r.is_unconfirmed
        for r in lacking
    )


def could_be_bounded(record):
    """By watcher, query and instant, whether an answer was whole but for claimants."""
    instants = defaultdict(lambda: defaultdict(bool))
    for answer in record.answers:
        key = answer["actor"], answer["data"]["query"]
        is_unharmed = is_whole(answer) or _lacks_only_claimants(record, answer)
        instant_us = _timestamp_us(answer)
        if instant_us % BEAT_US >= VERDICT_US:
            is_unharmed &= answer["at_us"] <= instant_us - instant_us % BEAT_US + DUE_US
        instants[key][instant_us] |= is_unharmed
    return instants


def is_answered(instants, beat_us):
    """An answer between beats can overtake a beat's, which is then never sent. One that is of an
    instant after the relays' verdict stands in only if it came before the last beat's expired."""
    at_us = min((at for at in instants if beat_us <= at < beat_us + DUE_US), default=None)
    return instants.get(at_us, False)


def bystanders_stay_bounded(record):
    instants = could_be_bounded(record)
    for fault in (fault for fault in record.faults if "harms_only" in fault):
        first_us = fault["from_us"] - fault["from_us"] % BEAT_US + BEAT_US
        for id, members in record.steady_members().items():
            where = record.writes[id][0]["query"]["where"]
            if (members | record.truth.guests(where, first_us)).isdisjoint(fault["harms_only"]):
                for beat_us in range(first_us, fault["at_us"], BEAT_US):
                    for coordinator in record.end["coordinators"]:
                        answered = is_answered(instants[f"watcher-{coordinator}", id], beat_us)
                        yield answered, (fault, id, beat_us, coordinator)


def everything_recovers(record):
    calm_us = max(fault["at_us"] for fault in record.faults)
    recovered = {
        (answer["actor"], answer["data"]["query"])
        for answer in record.answers
        if answer["data"]["status"] == "bounded"
        and calm_us < _timestamp_us(answer)
        and answer["at_us"] <= calm_us + RECOVERY_US
    }
    for watcher in record.watches():
        for id in record.end["steady"]:
            yield (watcher, id) in recovered, (watcher, id, record.writes[id][0]["query"])


def doubt_recovers(record):
    """Around the last ten beats each server's phase is the time since the beat, so its interval is
    the time that a reading covers, widened by its agent's doubt about the time. That grows and is
    reset, and must be small at least once. No client sees a cover's length, so all that is over the
    least counts as doubt: it costs the same width."""
    least_ms = defaultdict(lambda: math.inf)
    for answer in record.claims:
        if answer["data"]["query"] == "doubt":
            for group in answer["data"].get("groups", ()):
                # A phase that begins too late was left from the last beat, by a stalled fleet.
                if not group["missing"] and group["lo"] <= -LEAST_COVERED_MS:
                    id = group["labels"]["id"]
                    doubt_ms = max(group["hi"], 0) - group["lo"] - LEAST_COVERED_MS
                    least_ms[id] = min(least_ms[id], doubt_ms)
    for id in record.truth.possible_members([], record.end["at_us"])[0]:
        yield least_ms[id] <= DOUBT_MS, (id, least_ms[id])
