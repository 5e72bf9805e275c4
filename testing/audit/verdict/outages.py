"""Promises that Leeway keeps answering, and remembering, while large parts of it are lost."""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from .forgeries import beside, every_answer_says, first, nothing_bounded, saying
from .record import OutageRecord
from .results import selects_only
from .timing import ALONE_US, DUE_US, RECOVERY_US, could_be_bounded, is_answered, is_whole
from .truth import BEAT_US, aggregate

Json = dict[str, Any]
Findings = Iterator[tuple[bool, object]]

# Where regions are under 10 ms apart, a relay may search so long for each coordinator beyond a cut.
SEARCH_US = 2_000_000
HEALED_US = 10_000_000
# A hung evaluator's queries go without answers for up to so many beats.
HUNG_BEATS = 3
# A failover takes up to so many beats, whose steps nobody can make.
FAILOVER_BEATS = 3
# For a new server's agent to start, find a relay and learn the time.
JOINING_US = 3 * BEAT_US
ROUNDING = 1e-9


def _beats(from_us: int, until_us: int) -> range:
    return range(from_us + -from_us % BEAT_US, until_us, BEAT_US)


def _fault(record: OutageRecord, name: str) -> Json:
    return first(record.faults, lambda fault: fault["name"] == name)


def _are_answered(
    record: OutageRecord, watches: Iterable[tuple[str, str]], from_us: int, until_us: int
) -> Findings:
    instants = could_be_bounded(record)
    for coordinator, id in watches:
        for beat_us in _beats(from_us, until_us - DUE_US):
            answered = is_answered(instants[f"watcher-{coordinator}", id], beat_us)
            yield answered, (coordinator, id, beat_us, beat_us - from_us)


def _are_whole_by(
    record: OutageRecord, watches: Iterable[tuple[str, str]], from_us: int, due_us: int
) -> Findings:
    whole = filter(is_whole, record.answers_during(from_us, due_us))
    shown = {(answer["actor"], answer["data"]["query"]) for answer in whole}
    for coordinator, id in watches:
        yield (f"watcher-{coordinator}", id) in shown, (coordinator, id, due_us)


def _all_watches(record: OutageRecord) -> list[tuple[str, str]]:
    return [(c, id) for c in record.end["coordinators"] for id in record.end["steady"]]


def regions_answer_alone(record: OutageRecord) -> Findings:
    """Each side answers the queries of its own servers in time, and at every beat from then on."""
    for cut in record.faults_with("alone"):
        zones = {True: set(cut["witnessed"]), False: record.truth.sites - set(cut["witnessed"])}
        wheres = {id: record.writes[id][0]["query"]["where"] for id in record.end["steady"]}
        watches = [
            (coordinator, id)
            for coordinator, id in _all_watches(record)
            if selects_only(wheres[id], zones[coordinator in cut["hosts"]], record.truth.sites)
        ]
        beyond = set(record.end["coordinators"]).difference(cut["hosts"])
        search_us = SEARCH_US * len(beyond) if record.begin["links"] == "near" else 0
        due_us = cut["from_us"] + ALONE_US + search_us
        yield from _are_whole_by(record, watches, cut["from_us"], due_us)
        yield from _are_answered(record, watches, due_us, cut["at_us"])


def cuts_heal_soon(record: OutageRecord) -> Findings:
    for cut in record.faults_with("alone"):
        due_us = cut["at_us"] + HEALED_US
        yield from _are_whole_by(record, _all_watches(record), cut["at_us"], due_us)


def servers_join_without_the_catalog(record: OutageRecord) -> Findings:
    for outage in record.faults_with("joiner"):
        from_us = outage["from_us"] + JOINING_US
        watches = [(coordinator, "roomy-sum") for coordinator in record.end["coordinators"]]
        yield from _are_answered(record, watches, from_us, outage["at_us"])
        for answer in record.answers_during(from_us, outage["at_us"]):
            if answer["data"]["query"] == "roomy-sum":
                yield answer["data"]["members"] == len(record.begin["founders"]) + 1, answer


def the_shed_say_nothing(record: OutageRecord) -> Findings:
    """And none is shed but in the overload, or in the ten beats after it."""
    overload = _fault(record, "overload")
    for answer in [*record.answers, *record.ballast_answers]:
        data = answer["data"]
        if data.get("reason") == "overloaded":
            is_bare = data.keys().isdisjoint({"lo", "hi", "reported", "act_on", "groups"})
            is_unknown = data["status"] == "unavailable" and data.get("alert") in (None, "unknown")
            is_due = overload["from_us"] < answer["at_us"] < overload["at_us"] + RECOVERY_US
            yield is_bare and is_unknown and is_due, answer


def _statuses(record: OutageRecord) -> list[Json]:
    return [call for call in record.calls if call["path"] == "/v1/status" and call["status"] == 200]


def the_few_alerts_are_not_shed(record: OutageRecord) -> Findings:
    """They are among the 32 most important queries."""
    for call in _statuses(record):
        yield not call["reply"]["load"]["shed"]["critical"], call["reply"]["load"]["shed"]
    overload = _fault(record, "overload")
    for answer in record.answers_during(overload["from_us"], overload["at_us"]):
        if answer["data"]["query"].startswith("Page"):
            yield answer["data"].get("reason") != "overloaded", answer


def the_shed_return(record: OutageRecord) -> Findings:
    over_us = _fault(record, "overload")["at_us"]
    yield from _are_whole_by(record, _all_watches(record), over_us, over_us + RECOVERY_US)
    for call in _statuses(record):
        if call["sent_us"] > over_us + RECOVERY_US:
            yield not any(call["reply"]["load"]["shed"].values()), call["reply"]["load"]["shed"]
    for answer in record.ballast_answers:
        if answer["sent_us"] > over_us + RECOVERY_US:
            yield is_whole(answer), answer


def a_hung_evaluator_costs_three_beats(record: OutageRecord) -> Findings:
    """Only its own coordinator's queries of series may lack any."""
    hang, instants = _fault(record, "hung evaluator"), could_be_bounded(record)
    for coordinator, id in _all_watches(record):
        beats = _beats(hang["from_us"], hang["at_us"] - DUE_US)
        lost = [us for us in beats if not is_answered(instants[f"watcher-{coordinator}", id], us)]
        may_wait = coordinator in hang["hosts"] and "shape" in record.writes[id][0]["query"]
        yield len(lost) <= (HUNG_BEATS if may_wait else 0), (coordinator, id, lost)


def _true_span(record: OutageRecord, query: Json, at_us: int) -> tuple[float, float]:
    """(a, b) such that a true interval has lo <= a and hi >= b."""
    spans = []
    for members in record.truth.possible_members(query["where"], at_us):
        lows, highs = zip(*(record.truth.demand(id, query["metric"], at_us) for id in members))
        spans.append((aggregate(query, lows), aggregate(query, highs)))
    return max(low for low, _ in spans), min(high for _, high in spans)


def _holds(interval: Json, low: float, high: float) -> bool:
    return bool(interval["lo"] <= low + ROUNDING and high - ROUNDING <= interval["hi"])


def history_is_true(record: OutageRecord) -> Findings:
    """A summary holds the true value at each beat from its timestamp on whose answer has expired
    by the time that the summary does."""
    query = record.writes["roomy-sum"][0]["query"]
    points = {str(p): p for read in record.histories for p in read["reply"]["answers"] if "lo" in p}
    for point in points.values():
        from_us, last_us = point["timestamp_us"], point["expires_us"] - BEAT_US - DUE_US
        for at_us in _beats(from_us, last_us + 1) if "summary" in point else [from_us]:
            yield _holds(point, *_true_span(record, query, at_us)), (at_us, point)


def _reads_of_beats(record: OutageRecord) -> list[Json]:
    return [read for read in record.histories if read["path"].endswith("beat")]


def history_outlasts_a_disk(record: OutageRecord) -> Findings:
    """Every coordinator serves each bounded beat that one which still has its disk gave. A crash
    loses the answers of the beat that it was writing."""
    yield from ((c["status"] == 200, c) for c in record.calls if "/history" in c["path"])
    kills = [fault for fault in record.faults if fault["name"] == "kill"]

    def is_kept(answer: Json, read: Json) -> bool:
        return answer["at_us"] + BEAT_US < read["sent_us"] and not any(
            answer["at_us"] < kill["from_us"] < read["at_us"]
            and ("lost_disk" in kill or kill["began_us"] < answer["at_us"] + BEAT_US)
            for kill in kills
            if answer["to"] in kill["hosts"]
        )

    given = [a for a in record.answers if a["data"]["query"] == "roomy-sum" and "stream" in a]
    bounded = [answer for answer in given if answer["data"]["status"] == "bounded"]
    for read in _reads_of_beats(record):
        served = {p["timestamp_us"] for p in read["reply"]["answers"] if p["status"] == "bounded"}
        for at_us in {a["data"]["timestamp_us"] for a in bounded if is_kept(a, read)}:
            yield at_us in served, (read["to"], read["sent_us"], at_us)


def history_shows_its_gaps(record: OutageRecord) -> Findings:
    """A beat at which all coordinators were dead has no point, and is in a gap."""
    for kill in (f for f in record.faults if f["hosts"] == record.end["coordinators"]):
        for read in _reads_of_beats(record) if kill["name"] == "kill" else ():
            points, gaps = read["reply"]["answers"], read["reply"]["gaps"]
            for beat_us in _beats(kill["from_us"] + BEAT_US, min(kill["at_us"], read["sent_us"])):
                has_point = any(point["timestamp_us"] == beat_us for point in points)
                in_gap = any(gap["from_us"] <= beat_us <= gap["until_us"] for gap in gaps)
                yield in_gap and not has_point, (read["to"], beat_us, gaps)


def windows_are_true(record: OutageRecord) -> Findings:
    """Each step is the true value at the last beat at or before a multiple of the step's length.
    A partial window need hold only the steps since the first that its answer says it has."""
    for answer in record.window_claims:
        query, data = record.put_of(answer)["query"], answer["data"]
        window, until_us = query["window"], data["timestamp_us"] - data["timestamp_us"] % BEAT_US
        from_us = until_us - window["length_s"] * 1_000_000
        if window["partial"]:
            from_us += data.get("window", {}).get("early_us", 0)
        step_us = window["step_s"] * 1_000_000
        steps_us = range(from_us + -from_us % step_us, until_us, step_us)
        if "lo" in data and steps_us and from_us > record.begin["at_us"]:
            lows, highs = zip(*(_true_span(record, query, us - us % BEAT_US) for us in steps_us))
            over_time = {"kind": window["function"]}
            yield _holds(data, aggregate(over_time, lows), aggregate(over_time, highs)), answer


def windows_outlast_a_disk(record: OutageRecord) -> Findings:
    """Ten beats after its restart each has the spike again, and lacks only the failovers' steps."""
    spike = first(record.faults_with("spike"), bool)["spike"]
    for count, loss in enumerate(record.faults_with("lost_disk"), 1):
        answers = record.answers_during(loss["at_us"], loss["at_us"] + RECOVERY_US)
        windows = [answer for answer in answers if answer["data"]["query"] == "all-heat"]
        for watcher in record.watchers():
            own = [answer["data"] for answer in windows if answer["actor"] == watcher]
            last = own[-1] if own else {}
            has_spike = last.get("lo", -math.inf) >= 0.9 * spike
            missing_us = last.get("window", {}).get("missing_us", 0)
            yield has_spike and missing_us <= count * FAILOVER_BEATS * BEAT_US, (watcher, last)


def long_waits_are_kept(record: OutageRecord) -> Findings:
    """`pages_come_and_go_in_time` demands the page in the end."""
    for wait in record.notes["wait"]:
        for poll in record.page_polls:
            if poll["at_us"] < wait["at_us"] + wait["for_s"] * 1_000_000:
                yield not any(name.startswith(wait["page"]) for name in poll["pages"]), poll


def backups_are_current(record: OutageRecord) -> Findings:
    """Each has every put that was acknowledged before it began, or one that was sent before it
    ended and replaced that."""
    for backup in record.backups:
        held = {query["id"]: query["revision"] for query in backup["reply"]["queries"]}
        for id, puts in record.writes.items():
            possible = [
                put["reply"]["revision"]
                for put in puts
                if put["sent_us"] < backup["at_us"]
                and backup["sent_us"] < put.get("replaced_us", math.inf)
            ]
            possible += [None] if backup["sent_us"] < puts[0]["at_us"] else []
            yield held.get(id) in possible, (id, backup["to"], backup["sent_us"], possible)


def _page_hastened(record: OutageRecord) -> None:
    polls = record.page_polls
    record.page_polls = [poll | {"at_us": poll["at_us"] - RECOVERY_US} for poll in polls]


def _old_backup_given(record: OutageRecord) -> None:
    oldest = first(record.backups, bool)
    record.backups = [backup | {"reply": oldest["reply"]} for backup in record.backups]


def _joiner_left_out(record: OutageRecord) -> None:
    every_answer_says(members=len(record.begin["founders"]))(record)


def _shed_with_an_interval(record: OutageRecord) -> None:
    answers = [*record.answers, *record.ballast_answers]
    shed = first(answers, lambda answer: answer["data"].get("reason") == "overloaded")
    record.answers = [saying(shed, lo=0, hi=1)]


def _one_stays_shed(record: OutageRecord) -> None:
    last = first(reversed(record.ballast_answers), bool)
    record.ballast_answers = [saying(last, status="unavailable", reason="overloaded")]


def _evaluator_never_replaced(record: OutageRecord) -> None:
    hang = _fault(record, "hung evaluator")
    record.answers = [
        answer
        for answer in record.answers
        if answer["at_us"] < hang["from_us"] or not answer["data"]["query"].endswith("total")
    ]


def _each_history(change: Callable[[Json], Json]) -> Callable[[OutageRecord], None]:
    def forge(record: OutageRecord) -> None:
        reads = record.histories
        record.histories = [r | {"reply": r["reply"] | change(r["reply"])} for r in reads]

    return forge


def _summaries_of_one_beat(reply: Json) -> Json:
    """Each has the interval of its last beat alone."""
    summaries = (point for point in reply["answers"] if "summary" in point and "lo" in point)
    return {"answers": [point | {"lo": point["hi"]} for point in summaries]}


def _window_beside(record: OutageRecord) -> None:
    def is_of_load(answer: Json) -> bool:
        return (answer["data"]["query"], answer["data"]["status"]) == ("recent-load", "bounded")

    answer = first(record.window_claims, is_of_load)
    record.window_claims = [saying(answer, **beside(answer["data"]))]


CHECKS = {
    regions_answer_alone: nothing_bounded,
    cuts_heal_soon: nothing_bounded,
    servers_join_without_the_catalog: _joiner_left_out,
    the_shed_say_nothing: _shed_with_an_interval,
    the_few_alerts_are_not_shed: every_answer_says(reason="overloaded"),
    the_shed_return: _one_stays_shed,
    a_hung_evaluator_costs_three_beats: _evaluator_never_replaced,
    history_is_true: _each_history(_summaries_of_one_beat),
    history_outlasts_a_disk: _each_history(lambda reply: {"answers": reply["answers"][10:]}),
    history_shows_its_gaps: _each_history(lambda _: {"gaps": []}),
    windows_are_true: _window_beside,
    windows_outlast_a_disk: every_answer_says(lo=50),
    long_waits_are_kept: _page_hastened,
    backups_are_current: _old_backup_given,
}
