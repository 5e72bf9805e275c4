"""What was answered in the past. Times are Unix microseconds."""

from __future__ import annotations

from dataclasses import dataclass, field

from ._model import Alert, Basis, Interval, Json, Status, _ends_in


@dataclass(frozen=True)
class Summary:
    """What a point says of the answers that it stands for.

    `usable` is the least and the most of the intervals that could be acted on, and `mean` is that
    of their middles. If it is `mixed`, the answers differed in state or had breaks, and the point
    has the gravest state.
    """

    answers: int
    usable_answers: int
    usable: Interval | None
    mean: float | None
    mixed: bool

    @staticmethod
    def from_json(body: Json) -> Summary:
        return Summary(
            body["answers"],
            body["usable_answers"],
            _ends_in(body["usable"]) if "usable" in body else None,
            float(body["mean"]) if "mean" in body else None,
            body.get("mixed", False),
        )


@dataclass(frozen=True)
class Point:
    """One answer or, with a `summary`, all of them from its timestamp until it expires."""

    timestamp_us: int
    expires_us: int
    revision: int
    status: Status
    interval: Interval | None
    reported: Interval | None
    reason: str | None
    members: int
    missing: int
    act_on: Basis | None
    alert: Alert | None
    summary: Summary | None

    @staticmethod
    def from_json(body: Json) -> Point:
        return Point(
            body["timestamp_us"],
            body["expires_us"],
            body["revision"],
            body["status"],
            _ends_in(body) if "lo" in body else None,
            _ends_in(body["reported"]) if "reported" in body else None,
            body.get("reason"),
            body["members"],
            body["missing"],
            body.get("act_on"),
            body.get("alert"),
            Summary.from_json(body["summary"]) if "summary" in body else None,
        )


@dataclass(frozen=True)
class History:
    """Past answers, oldest first.

    `gaps` are the starts and ends of the spans with no record. `unanswered` names the coordinators
    that did not give all of their history.
    """

    answers: tuple[Point, ...]
    gaps: tuple[tuple[int, int], ...]
    unanswered: tuple[str, ...]

    @staticmethod
    def from_json(body: Json) -> History:
        return History(
            tuple(Point.from_json(point) for point in body["answers"]),
            tuple((gap["from_us"], gap["until_us"]) for gap in body["gaps"]),
            tuple(body["unanswered"]),
        )


@dataclass(frozen=True)
class Transition:
    """The state that a query's answers took on at an instant. Each list has its first ten.

    `groups` are those that are not bounded or not clear, with the API's fields. `skipped` counts
    the changes before it that were left out to limit their rate.
    """

    query: str
    timestamp_us: int
    revision: int
    coordinator: str
    status: Status
    members: int
    missing: int
    reason: str | None = None
    act_on: Basis | None = None
    alert: Alert | None = None
    missing_sources: tuple[str, ...] = ()
    missing_zones: tuple[str, ...] = ()
    groups: tuple[Json, ...] = field(default=(), hash=False)
    group_count: int = 0
    skipped: int = 0

    @staticmethod
    def from_json(body: Json) -> Transition:
        known: Json = {
            name: tuple(value) if isinstance(value, list) else value
            for name, value in body.items()
            if name in Transition.__dataclass_fields__
        }
        return Transition(**known)


@dataclass(frozen=True)
class Transitions:
    """The latest transitions of a span, oldest first. If it is `cut`, there may be earlier ones.

    `gaps` are the starts and ends of the spans in which none of the queries has a record.
    """

    transitions: tuple[Transition, ...]
    cut: bool
    unanswered: tuple[str, ...]
    gaps: tuple[tuple[int, int], ...] = ()

    @staticmethod
    def from_json(body: Json) -> Transitions:
        return Transitions(
            tuple(Transition.from_json(one) for one in body["transitions"]),
            body["cut"],
            tuple(body["unanswered"]),
            tuple((gap["from_us"], gap["until_us"]) for gap in body.get("gaps", ())),
        )
