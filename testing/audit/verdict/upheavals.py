"""Promises about wrong clocks, and that no input ends a process. Each has its forgery here."""

import itertools
import math

from .applications import holds, once_bounded_at, told
from .forgeries import first, saying
from .timing import RECOVERY_US, is_whole

HIGHEST_DISK = 499


def slow_clocks_are_seen(record):
    """A timepiece may hold a value that is older than the instant, but never a later one. Once the
    clocks are steady it is bounded again."""
    unseen_us = record.truth.unseen_lag_us
    for timepiece in record.timepieces:
        answers = list(told(record, timepiece["id"], 0, timepiece["at_us"]))
        for answer in (answer for answer in answers if "lo" in answer["data"]):
            latest_us = answer["data"]["timestamp_us"] - timepiece["origin_us"] + unseen_us
            yield answer["data"]["lo"] <= latest_us / 1000, (timepiece, answer)
        calm = told(record, timepiece["id"], timepiece["calm_us"], timepiece["at_us"])
        bounded = {answer["actor"] for answer in calm if answer["data"]["status"] == "bounded"}
        for watcher in record.watchers():
            yield watcher in bounded, (timepiece, watcher)


def later_value_reported(record):
    timepiece = first(record.timepieces, bool)
    answers = told(record, timepiece["id"], 0, timepiece["at_us"])
    answer = first(answers, lambda answer: answer["data"]["status"] == "bounded")
    later = answer["data"]["hi"] + 500
    record.answers = [*record.answers, saying(answer, lo=later, hi=later)]


def a_future_clock_freezes_nothing(record):
    """Afterwards a new server counts, a retired one does not, and its query is answered."""
    return holds(record, "future")


def nothing_ends_by_itself(record):
    """Also, both relays of a zone challenged the server that then numbered its packets badly."""
    for survival in record.survivals:
        yield not survival["ended"], survival
    yield len({session["relay"] for session in record.sessions}) == 2, record.sessions


def relay_halted(record):
    record.survivals = [{**first(record.survivals, bool), "ended": {"z2a": 70}}]


def _crowded(record):
    return [answer for answer in record.answers if answer["data"]["query"].startswith("crowded")]


def crowded_rankings_are_true(record):
    """Each entry holds its disk's number, and a bounded ranking has three of the highest."""
    for answer in _crowded(record):
        ranking = answer["data"].get("ranking", ())
        for entry in ranking:
            yield entry["lo"] <= int(entry["labels"]["disk"]) <= entry["hi"], answer
        if answer["data"]["status"] == "bounded":
            yield sum(entry["hi"] >= HIGHEST_DISK * 0.99 for entry in ranking) >= 3, answer


def leaders_left_out(record):
    answer = first(_crowded(record), lambda answer: "ranking" in answer["data"])
    record.answers = [saying(answer, status="bounded", ranking=answer["data"]["ranking"][:2])]


def each_upheaval_passes(record):
    """Within ten beats of each, every watcher has a whole answer to every steady query."""
    for recovery in record.recoveries:
        answers = record.answers_during(recovery["from_us"], recovery["from_us"] + RECOVERY_US)
        whole = {(a["actor"], a["data"]["query"]) for a in answers if is_whole(a)}
        for watch in itertools.product(record.watchers(), record.end["steady"]):
            yield watch in whole, (watch, recovery)


def answers_stop(record):
    from_us = max((recovery["from_us"] for recovery in record.recoveries), default=math.inf)
    record.answers = [answer for answer in record.answers if answer["at_us"] < from_us]


def _last_lists(record):
    return [c for c in record.calls if c["actor"] == "operator" and c["path"] == "/v1/queries"]


def gaps_lose_no_write(record):
    """Every coordinator's last list has the queries that were put while a member was paused."""
    for call in _last_lists(record):
        listed = {query["id"] for query in call.get("reply", {}).get("queries", ())}
        for id in (id for id in record.writes if id.startswith("in-the-gap")):
            yield id in listed, (call["to"], id)


def gap_passed_on(record):
    call = first(_last_lists(record), lambda call: call["status"] == 200)
    kept = [query for query in call["reply"]["queries"] if query["id"] != "in-the-gap0"]
    record.calls = [{**call, "reply": {"queries": kept}}]


CHECKS = {
    gaps_lose_no_write: gap_passed_on,
    slow_clocks_are_seen: later_value_reported,
    a_future_clock_freezes_nothing: once_bounded_at("future-total", 100),
    nothing_ends_by_itself: relay_halted,
    crowded_rankings_are_true: leaders_left_out,
    each_upheaval_passes: answers_stop,
}
