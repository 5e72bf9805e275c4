"""Promises about real daemons whose inputs are a mess. stage/senders.py makes it.

A series' value is a span, since the instants at which a daemon takes its samples are not known.
"""

import itertools
import math
from bisect import bisect_left

from .truth import BEAT_US

ROUNDING = 1e-9
# A sample stands for two intervals, and a read may take one more.
PAGE_AGE_S = 3
# The senders' max_silence, and those two intervals.
PUSH_AGE_S = 7
# The window, the age of its last sample, and a gap of two intervals on either side of its start.
WINDOW_REACH_S = 10 + PAGE_AGE_S + 4
# Every counter counts milliseconds. A page's sample may be stamped a second from its making.
PAGE_RATE = (1000 * 9 / 10, 1000 * 10 / 9)
CONSTANTS = {
    "cancelling": [10],  # Only its sum is asked for.
    "clashing": [1, 20, 300] * 3,
    "doubled": [1, 100],
    "pushed": [100, 100],
    "one": [1, 1],
    **dict.fromkeys(("mangled", "plain", "job_tag", "raw_tag"), [1, 20]),
    **dict.fromkeys(("dotted_name", "dotted_tag", "dotted_attribute"), [1, 20]),
}
AGGREGATES = {"max": max, "count": len, **dict.fromkeys(("min", "bottomk", "quantile"), min)}


def _possible_series(record, server, metric, at_us):
    """Each list of spans that one server's series can have been."""

    def made(mess, within_s):
        times_us = record.messes.get((server, mess), [])
        return bisect_left(times_us, at_us - within_s * 1e6) < bisect_left(times_us, at_us)

    if metric in CONSTANTS:
        return [[(value, value) for value in CONSTANTS[metric]]]
    at_s = at_us / 1e6
    glitch = math.inf if made("glitch", WINDOW_REACH_S) else 0
    was_left_off = made("left off", WINDOW_REACH_S) or made("left off briefly", WINDOW_REACH_S)
    series = {
        "glitchy_total": [(PAGE_RATE[0], PAGE_RATE[1] + glitch)],
        "spiky": [(7, 7 + glitch)],
        "patchy_total": [(0 if was_left_off else PAGE_RATE[0], PAGE_RATE[1]), PAGE_RATE],
        "inflight": [(30, 30), (20, 20)],
        "page_clock": [(at_s - PAGE_AGE_S, at_s)],
        "push_clock": [(at_s - PUSH_AGE_S, at_s)],
        # What has arrived, and a paused daemon may be two intervals behind at either end.
        "ticks": [(750, 1250)],
        "cumulative_total": [(1000, 1000)] * 2,
        "deltas_total": [(1000, 1000)] * 2,
    }[metric]
    # An empty page is evidence for as long as it stands. The outage that follows is none.
    is_flaky = metric in ("inflight", "page_clock")
    return [series, []] if is_flaky and made("empty", PAGE_AGE_S) else [series]


def _is_true(record, answer, interval, servers):
    query, at_us = record.put_of(answer)["query"], answer["data"]["timestamp_us"]
    if query["form"] == "matched":
        return interval["lo"] <= 1 <= interval["hi"]
    aggregate = AGGREGATES.get(query["form"], sum)
    each = (_possible_series(record, server, query["input"], at_us) for server in servers)
    for world in itertools.product(*each):
        spans = sum(world, [])
        if spans or aggregate is sum:
            low, high = (aggregate([span[end] for span in spans]) for end in (0, 1))
            if interval["lo"] <= high * (1 + ROUNDING) and low * (1 - ROUNDING) <= interval["hi"]:
                return True
    return False


def _intervals_are_true(record, status):
    for answer in record.input_claims:
        servers = record.put_of(answer)["query"]["servers"]
        for said in answer["data"].get("groups", [answer["data"]]):
            if said["status"] == status:
                yield _is_true(record, answer, said, servers), answer


def bounded_inputs_are_true(record):
    return _intervals_are_true(record, "bounded")


def widened_inputs_are_true(record):
    return _intervals_are_true(record, "widened")


def reported_inputs_are_true(record):
    for answer in record.input_claims:
        data = answer["data"]
        if "reported" in data:
            servers = set(record.put_of(answer)["query"]["servers"])
            if reporters := servers - set(data.get("missing_sources", ())):
                yield _is_true(record, answer, data["reported"], reporters), answer


def matched_series_stay_apart(record):
    for answer in record.input_claims:
        query, data = record.put_of(answer)["query"], answer["data"]
        if query["form"] == "matched" and data["status"] == "bounded":
            listed = [(g["labels"].get("instance"), g["labels"].get("job")) for g in data["groups"]]
            wanted = set(itertools.product(query["servers"], ("app", "disks")))
            # The exporter of the disks has outages, but is then unknown and not absent.
            yield len(listed) == len(wanted) and set(listed) == wanted, answer


def calm_inputs_are_bounded(record):
    """Before the mess and after it, so that no check above can pass by nothing being known."""
    for calm in (fault for fault in record.faults if fault["name"] == "calm"):
        answers = record.answers_during(calm["from_us"] - BEAT_US, calm["at_us"])
        bounded = (answer for answer in answers if answer["data"]["status"] == "bounded")
        seen = {(answer["actor"], answer["data"]["query"]) for answer in bounded}
        for watch in itertools.product(record.watchers(), record.end["calm"]):
            yield watch in seen, (watch, calm)
