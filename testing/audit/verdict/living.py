"""Promises about servers that come and go, their windows, questions and a restore. Each has its
forgery here."""

import copy
import itertools
from collections.abc import Callable, Iterator
from typing import Any

from . import absences, values
from .forgeries import beside, first, saying
from .lives import Life
from .record import LivingRecord
from .timing import RECOVERY_US
from .truth import BEAT_US, LEASE_US

Json = dict[str, Any]
Verdicts = Iterator[tuple[bool, object]]
Forgery = Callable[[LivingRecord], None]

WINDOW_US = 60_000_000
# The usual servers give it a value only at the end of a run.
UNSET_GAUGE = "phase"
MARKS_OF_THE_UNHEARD = ("unchecked_above", "unchecked_below", "unheard_above", "unheard_below")
RATE = 1000
# A daemon's latest sample may be two intervals old, and a window's start may be off by half of one.
SAMPLE_AGE_US = 2_500_000
# A report rounds a series' value outwards, so this is only for the judge's own arithmetic.
ROUNDING = 1e-6
# A stop is noted once its process has exited, which may be this long after its last report.
EXIT_US = 1_000_000
_OF_ANY_ANSWER = [
    *(values.bounded_is_true, values.widened_is_true, values.reported_is_true),
    *(values.bounded_is_narrow, values.members_count_once, values.no_evidence_is_missing),
    *(values.rankings_are_true, values.alerts_are_certain, absences.alerts_over_reported_are_true),
]


def _is_confirmed(data: Json) -> bool:
    return data["status"] != "unavailable" and data.get("reason") != "catalog_unconfirmed"


def _weighings(record: LivingRecord) -> Iterator[tuple[Json, list[str]]]:
    for answer in record.text_claims:
        teams = record.put_of(answer)["query"].get("teams")
        if teams and _is_confirmed(answer["data"]):
            yield answer, teams


def _places(life: Life, teams: list[str], at_us: int) -> set[str | None]:
    """Returns each team in which an answer may count the server, and None if it may be left out."""
    places: set[str | None] = {*life.teams(at_us).intersection(teams)}
    return places if life.is_due_in(teams, at_us) else places | {None}


def _is_borne_out(record: LivingRecord, places: dict[str, set[str | None]], sums: Json) -> bool:
    """The sums are by team, with "" for that of all. A team that is not listed weighs nothing."""
    for world in itertools.product(*places.values()):
        weights = dict.fromkeys(sums, 0)
        for id, team in zip(places, world):
            if team:
                key = "" if "" in sums else team
                weights[key] = weights.get(key, 0) + record.lives[id].weight
        if all(k in sums and sums[k]["lo"] <= w <= sums[k]["hi"] for k, w in weights.items()):
            return True
    return False


def _by_team(data: Json, interval_of: Callable[[Json], Json]) -> Json:
    anything = {"lo": float("-inf"), "hi": float("inf")}
    parts = data.get("groups", [data])
    return {part.get("labels", {}).get("team", ""): anything | interval_of(part) for part in parts}


def _over_reporters(part: Json) -> Json:
    return part.get("reported", {} if part["missing"] else part)


def the_ready_count_once(record: LivingRecord) -> Verdicts:
    """A server whose agent has been ready is counted once, under the labels of a run that was
    alive, or is named as missing. Nobody else is counted."""
    for answer, teams in _weighings(record):
        data = answer["data"]
        heard = record.lives.keys() - set(data.get("missing_sources", ()))
        places = {id: _places(record.lives[id], teams, data["timestamp_us"]) for id in heard}
        yield _is_borne_out(record, places, _by_team(data, _over_reporters)), answer


def the_missing_are_allowed_for(record: LivingRecord) -> Verdicts:
    """A widened total holds the sum with every missing member at its weight."""
    for answer, _ in _weighings(record):
        data = answer["data"]
        if "reported" in data and "lo" in data:
            missing = sum(record.lives[id].weight for id in data.get("missing_sources", ()))
            yield data["lo"] <= data["reported"]["hi"] + missing, answer
            yield data["hi"] >= data["reported"]["lo"] + missing, answer


def _of_each_server(record: LivingRecord, id: str) -> Iterator[tuple[Life, int, Json, Json]]:
    for answer in record.text_claims:
        data = answer["data"]
        if data["query"] == id and _is_confirmed(data):
            for group in data.get("groups", ()):
                if "lo" in (interval := _over_reporters(group)):
                    life = record.lives[group["labels"]["instance"]]
                    yield life, data["timestamp_us"], interval, {"group": group, "in": answer}


def _meets(interval: Json, least: float, greatest: float) -> bool:
    return interval["lo"] <= greatest * (1 + ROUNDING) and least * (1 - ROUNDING) <= interval["hi"]


def partial_windows_are_true(record: LivingRecord) -> Verdicts:
    """A rule's rate is the rise since the server's first sample, over the whole window."""
    for life, at_us, interval, evidence in _of_each_server(record, "rates"):
        age_us = at_us - life.pages[0][0]
        spans_us = age_us - SAMPLE_AGE_US, age_us + SAMPLE_AGE_US / 2
        least, greatest = (RATE * min(1, span_us / WINDOW_US) for span_us in spans_us)
        yield _meets(interval, least, greatest), evidence


def rates_bridge_restarts(record: LivingRecord) -> Verdicts:
    """They are true across the gap. `each_change_passes` sees that they need not fill again."""
    for answer in record.text_claims:
        if answer["data"]["query"] == "bridged" and _is_confirmed(answer["data"]):
            if "lo" in (interval := _over_reporters(answer["data"])):
                yield _meets(interval, RATE, RATE), answer


def no_rate_bridges_a_crash(record: LivingRecord) -> Verdicts:
    """Nothing tells what the crashed run last read, so no window that reaches it is bounded."""
    for back in record.notes["back from a crash"]:
        filled_us = back["crashed_us"] + WINDOW_US
        for answer in record.answers_during(back["at_us"], filled_us):
            if answer["data"]["query"] == "bridged":
                yield not _is_bounded(answer["data"]), answer


def no_restart_hides_a_spike(record: LivingRecord) -> Verdicts:
    for life, at_us, interval, evidence in _of_each_server(record, "depths"):
        ages = [(at_us - served_us, depth) for served_us, depth in life.pages]
        sure = [d for age_us, d in ages if SAMPLE_AGE_US < age_us < WINDOW_US - SAMPLE_AGE_US]
        possible = [d for age_us, d in ages if 0 <= age_us < WINDOW_US + 2 * SAMPLE_AGE_US]
        yield _meets(interval, max(sure, default=1), max(possible, default=1)), evidence


def source_up_is_true(record: LivingRecord) -> Verdicts:
    """It is never 1 for a dead server, nor 0 in a calm for one that is ready and runs."""
    (calm,) = record.notes["calm"]
    for life, at_us, interval, evidence in _of_each_server(record, "heard"):
        if not life.teams(at_us):
            yield interval["lo"] <= 0, evidence
        elif at_us < min(calm["at_us"], life.leaving_us):
            if any(run.ready_us + LEASE_US < at_us < run.ended_us - EXIT_US for run in life.runs):
                yield interval["hi"] >= 1, evidence


def readiness_outlasts_faults(record: LivingRecord) -> Verdicts:
    """An agent that has said that it is ready never says otherwise, whatever else fails."""
    for probe in itertools.dropwhile(lambda probe: probe["status"] != 200, record.probes):
        yield probe["status"] in (0, 200), probe


def each_change_passes(record: LivingRecord) -> Verdicts:
    """Within ten beats of each, every watcher has a bounded answer to the queries that are due."""
    for due in record.notes["bounded again"]:
        answers = record.answers_during(due["from_us"], due["from_us"] + RECOVERY_US)
        told = {(a["actor"], a["data"]["query"], a["data"]["status"]) for a in answers}
        for watch in itertools.product(record.watchers(), due["ids"], ["bounded"]):
            yield watch in told, (watch, due)


def questions_are_true(record: LivingRecord) -> Verdicts:
    """Those about the usual servers pass the checks of standing queries, and none has expired."""
    asked = copy.copy(record)
    asked.claims = record.question_claims
    for check in _OF_ANY_ANSWER:
        yield from ((kept, (check.__name__, evidence)) for kept, evidence in check(asked))
    for answer in record.question_claims:
        data = answer["data"]
        yield data["status"] == "unavailable" or answer["server_us"] < data["expires_us"], answer


def questions_are_answered(record: LivingRecord) -> Verdicts:
    """In a calm each takes at most a beat to begin, one to be read and two to be held back."""
    (calm,) = record.notes["calm"]
    for question in record.questions:
        if calm["from_us"] < question["sent_us"] < calm["at_us"]:
            is_soon = question["at_us"] - question["sent_us"] < 5 * BEAT_US
            yield question["status"] == 200 and is_soon, question


def a_restore_gives_all_back(record: LivingRecord) -> Verdicts:
    """A backup of the restored cluster has all that the first one had. It adds only that no range
    is assumed of a server that has been dead since, nor of a gauge that has had no value since.
    Profiles follow the servers' series, so it need only have one for each of the same servers."""
    for restored in record.restores:
        before, after = _lasting(restored["before"]), _lasting(restored["after"])
        for part in before.keys() - {"revision", "saved_at_us", "outliers"}:
            yield before[part] == after.get(part), part
        dead = [id for id, life in record.lives.items() if not life.teams(restored["at_us"])]
        metrics = [metric["name"] for metric in before["metrics"]]
        doubts = set(itertools.product(dead, metrics, MARKS_OF_THE_UNHEARD))
        unchecked = [mark for mark in MARKS_OF_THE_UNHEARD if mark.startswith("unchecked")]
        doubts |= set(itertools.product(record.begin["founders"], [UNSET_GAUGE], unchecked))
        yield _marks(before) | doubts == _marks(after), "outliers"


def _marks(backup: Json) -> set[tuple[str, str, str]]:
    return {
        (id, metric, mark)
        for entry in backup.get("outliers", ())
        for metric, marks in entry["marks"].items()
        for id, mark in itertools.product(entry["sources"], marks)
    }


def _lasting(backup: Json) -> Json:
    """Zones and lists of the excused are in no order, and the pages of the random queries come and
    go."""
    zones = {zone["name"]: zone for zone in backup["zones"]}
    lists = dict(enumerate(backup.get("excused", ())))
    pages = [
        page | {"groups": [_with_list(each, lists) for each in page["groups"]]}
        for page in backup["pages"]
        if page["query"].startswith("Page")
    ]
    profiled = sorted(itertools.chain(*backup["profiles"]["servers"]))
    return backup | {"zones": zones, "pages": pages, "profiles": profiled, "excused": None}


def _with_list(page: Json, lists: dict[int, list[str]]) -> Json:
    return page | {"excused_list": lists[page["excused_list"]] if "excused_list" in page else []}


def _changed(id: str, test: Callable[[Json], bool], change: Callable[[Json], Json]) -> Forgery:
    """Every answer to the query that passes the test is changed."""

    def forge(record: LivingRecord) -> None:
        chosen = (a for a in record.text_claims if a["data"]["query"] == id and test(a["data"]))
        record.text_claims = [saying(answer, **change(answer["data"])) for answer in chosen]

    return forge


def _is_bounded(data: Json) -> bool:
    return data["status"] == "bounded"


def _every_server_at(id: str, value: float) -> Forgery:
    reported = {"reported": {"lo": value, "hi": value}}
    return _changed(
        id, lambda data: "groups" in data, lambda d: {"groups": [g | reported for g in d["groups"]]}
    )


def question_beside(record: LivingRecord) -> None:
    answer = first(record.question_claims, lambda a: _is_bounded(a["data"]) and "lo" in a["data"])
    record.question_claims = [saying(answer, **beside(answer["data"]))]


def questions_refused(record: LivingRecord) -> None:
    record.questions = [question | {"status": 503} for question in record.questions]


def readiness_lost(record: LivingRecord) -> None:
    record.probes = [*record.probes, {"status": 503}]


def window_filled_again(record: LivingRecord) -> None:
    record.answers = [a for a in record.answers if a["data"]["query"] != "bridged"]


def crash_bridged(record: LivingRecord) -> None:
    record.answers = [saying(answer, status="bounded") for answer in record.answers]


def query_not_restored(record: LivingRecord) -> None:
    restored = first(record.restores, bool)
    after = restored["after"] | {"queries": restored["after"]["queries"][1:]}
    record.restores = [restored | {"after": after}]


_OF_LIVES = {
    the_ready_count_once: _changed(
        "mass-total", _is_bounded, lambda data: {"lo": data["lo"] - 2, "hi": data["hi"] - 2}
    ),
    the_missing_are_allowed_for: _changed(
        "mass-total", lambda data: "reported" in data, lambda data: data["reported"]
    ),
    rates_bridge_restarts: _changed("bridged", _is_bounded, lambda _: {"lo": 900, "hi": 950}),
    no_restart_hides_a_spike: _every_server_at("depths", 1),
    each_change_passes: window_filled_again,
}
CHECKS = _OF_LIVES | {
    partial_windows_are_true: _every_server_at("rates", RATE),
    no_rate_bridges_a_crash: crash_bridged,
    source_up_is_true: _every_server_at("heard", 1),
    readiness_outlasts_faults: readiness_lost,
    questions_are_true: question_beside,
    questions_are_answered: questions_refused,
}
MOVE_CHECKS = _OF_LIVES | {a_restore_gives_all_back: query_not_restored}
