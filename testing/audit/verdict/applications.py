"""Promises about honest inputs that are odd, and about the Java client. Each has its forgery here.

Each check of a topic is kept from passing on nothing by spans in which answers are due.
"""

from .forgeries import first, saying
from .timing import HANDOVER_US, is_whole
from .truth import BEAT_US

ROUNDING = 1e-6
# What docs/agent.md allows a change of the config to widen.
RELOAD_BEATS = 2
# A new agent's latest sample may be so old, and its first rate covers at least half of that.
INTERVAL_S = 1
# From then on, one burst more or less is within the share that a truth's span allows.
FILLED_S = 2.8


def told(record, id, from_us, until_us):
    """What the watchers were told about a span. An answer counts whenever it was delivered."""
    for answer in record.answers:
        data = answer["data"]
        if data["query"] == id and answer["actor"].startswith("watcher"):
            if from_us < data.get("timestamp_us", 0) < until_us:
                yield answer


def _meets(interval, span):
    margin = ROUNDING * abs(span[0])
    return interval["lo"] <= span[1] + margin and span[0] - margin <= interval["hi"]


def _truths(record, topic):
    return [truth for truth in record.truths if truth["id"].startswith(topic)]


def _spans(record, truth, answer):
    """A rate whose window has just begun is over the part that has passed. A part of any length
    may hold one burst of traffic more or less than its share."""
    for filling in (filling for filling in record.fillings if filling["id"] == truth["id"]):
        passed_s = (answer["data"]["timestamp_us"] - filling["from_us"]) / 1e6
        if 0 < passed_s < FILLED_S:
            share = filling["burst_s"] / max(passed_s - INTERVAL_S, INTERVAL_S / 2)
            return [(filling["rate"] * (1 - share), filling["rate"] * (1 + share))]
    return truth["spans"]


def holds(record, topic):
    """Every interval meets a true span. Where answers are due, each watcher gets a bounded one."""
    for truth in _truths(record, topic):
        answers = list(told(record, truth["id"], truth["from_us"], truth["at_us"]))
        for answer in (answer for answer in answers if "lo" in answer["data"]):
            spans = _spans(record, truth, answer)
            yield any(_meets(answer["data"], span) for span in spans), (truth, answer)
        if truth["is_due"]:
            bounded = {a["actor"] for a in answers if a["data"]["status"] == "bounded"}
            for watcher in record.watchers():
                yield watcher in bounded, (truth, watcher)


def once_bounded_at(id, value):
    """One answer becomes what a bug once made it."""

    def forge(record):
        truths = reversed(_truths(record, id))
        answers = (a for t in truths for a in told(record, id, t["from_us"], t["at_us"]))
        answer = first(answers, bool)
        record.answers = [*record.answers, saying(answer, status="bounded", lo=value, hi=value)]

    return forge


def others_labels_change_nothing(record):
    return holds(record, "labels")


def quantiles_pass_over_zero(record):
    return holds(record, "zeros")


def old_totals_are_no_rise(record):
    return holds(record, "totals")


def failing_meters_are_unknown(record):
    return holds(record, "meters")


def dialects_are_not_misread(record):
    return holds(record, "dialects")


def every_uplink_counts(record):
    return holds(record, "uplinks")


def workers_are_not_one_sender(record):
    return holds(record, "workers")


def reloads_keep_windows(record):
    yield from holds(record, "reloads")
    for reload in record.reloads:
        beats = range(reload["from_us"] // BEAT_US + 1, reload["at_us"] // BEAT_US + 1)
        answers = list(told(record, reload["id"], reload["from_us"], reload["at_us"]))
        for watcher in record.watchers():
            whole = (a["data"] for a in answers if a["actor"] == watcher and is_whole(a))
            lost = set(beats) - {data["timestamp_us"] // BEAT_US for data in whole}
            yield len(lost) <= RELOAD_BEATS, (reload, watcher, sorted(lost))


def window_emptied(record):
    reload = first(record.reloads, bool)
    emptied = list(told(record, reload["id"], reload["from_us"], reload["at_us"]))
    record.answers = [answer for answer in record.answers if answer not in emptied]


def java_withdraws_in_time(record):
    """Whatever its listener throws, and while a name cannot be looked up."""
    for end in record.java_ends:
        standing = {}
        for answer in (a for a in record.java_answers if a["actor"] == end["watcher"]):
            yield from _is_replaced_in_time(standing.get(answer["query"]), answer)
            standing[answer["query"]] = answer
        yield bool(standing), end
        for last in standing.values():
            yield from _is_replaced_in_time(last, end)


def _is_replaced_in_time(last, by):
    if last and last["status"] != "unavailable":
        yield by["at_us"] <= last["expires_us"] + HANDOVER_US, {"withdrawn": last, "by": by}


def java_withdrawals_lost(record):
    record.java_answers = [a for a in record.java_answers if a["status"] != "unavailable"]


def odd_names_break_no_watch(record):
    """A Java watch that includes their alert has an answer to another query at every beat."""
    for names in record.odd_names:
        for from_us in range(names["from_us"], names["at_us"] - 2 * BEAT_US, BEAT_US):
            answers = (a for a in record.java_answers if 0 < a["at_us"] - from_us < 2 * BEAT_US)
            seen = {(a["actor"], a["query"]) for a in answers if a["status"] != "unavailable"}
            yield {(names["watcher"], id) for id in (names["id"], "PageOdd")} <= seen, names


def watch_broken(record):
    from_us = first(record.odd_names, bool)["from_us"]
    record.java_answers = [answer for answer in record.java_answers if answer["at_us"] < from_us]


CHECKS = {
    others_labels_change_nothing: once_bounded_at("labels-replies", 1007),
    quantiles_pass_over_zero: once_bounded_at("zeros-median", 0),
    old_totals_are_no_rise: once_bounded_at("totals-otlp", 1e8),
    failing_meters_are_unknown: once_bounded_at("meters-throwing", 3),
    dialects_are_not_misread: once_bounded_at("dialects-packed", 10),
    every_uplink_counts: once_bounded_at("uplinks-egress", 2.4),
    workers_are_not_one_sender: once_bounded_at("workers-forked", 10),
    reloads_keep_windows: window_emptied,
    java_withdraws_in_time: java_withdrawals_lost,
    odd_names_break_no_watch: watch_broken,
}
