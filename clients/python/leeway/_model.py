"""What the API speaks of. Times are Unix microseconds, by the coordinators' clocks."""

from __future__ import annotations

from dataclasses import dataclass, replace
from typing import Any, Literal, NamedTuple

Json = dict[str, Any]
Status = Literal["bounded", "widened", "unavailable"]


class Interval(NamedTuple):
    """The values from `lo` to `hi`, both included."""

    lo: float
    hi: float


@dataclass(frozen=True)
class Query:
    """A registered query: its id, its text, and a revision that grows with each change."""

    id: str
    query: str
    revision: int

    @staticmethod
    def from_json(body: Json) -> Query:
        return Query(body["id"], body["query"], body["revision"])


@dataclass(frozen=True)
class Answer:
    """What is known of a query's value at one instant.

    The true value at `timestamp_us` lies in `interval`, which an unavailable answer lacks. When
    members are missing, `missing_sources` names up to ten and `reported` covers the rest.
    """

    query: str
    revision: int
    status: Status
    timestamp_us: int
    expires_us: int
    interval: Interval | None = None
    allowed_width: float | None = None
    members: int = 0
    missing: int = 0
    reason: str | None = None
    missing_sources: tuple[str, ...] = ()
    reported: Interval | None = None
    peak: float | None = None

    @property
    def bounded(self) -> Interval | None:
        """The interval, but only if the answer is bounded: what a controller should act on."""
        return self.interval if self.status == "bounded" else None

    def expired(self) -> Answer:
        return replace(
            self,
            status="unavailable",
            reason="expired",
            interval=None,
            allowed_width=None,
            reported=None,
            peak=None,
        )

    @staticmethod
    def from_json(body: Json) -> Answer:
        return Answer(
            query=body["query"],
            revision=body["revision"],
            status=body["status"],
            timestamp_us=body.get("timestamp_us", 0),
            expires_us=body.get("expires_us", 0),
            interval=_interval_in(body),
            allowed_width=body.get("allowed_width"),
            members=body.get("members", 0),
            missing=body.get("missing", 0),
            reason=body.get("reason"),
            missing_sources=tuple(body.get("missing_sources", ())),
            reported=_interval_in(body.get("reported", {})),
            peak=body.get("peak"),
        )


def _interval_in(body: Json) -> Interval | None:
    return Interval(body["lo"], body["hi"]) if "lo" in body and "hi" in body else None


@dataclass(frozen=True)
class Notice:
    """A spike: at some instant of the span a max was at least `lo`, or a min at most `hi`."""

    query: str
    source: str
    from_us: int
    until_us: int
    lo: float | None
    hi: float | None

    @staticmethod
    def from_json(body: Json) -> Notice:
        span = body["from_us"], body["until_us"]
        return Notice(body["query"], body["source"], *span, body.get("lo"), body.get("hi"))


@dataclass(frozen=True)
class Deleted:
    """A watched query was deleted, so its last answer no longer stands."""

    query: str


class LeewayError(Exception):
    """A request failed. `code` is the API's name for why; `column` points into a query, from 1."""

    def __init__(self, message: str, code: str = "unavailable", column: int | None = None) -> None:
        super().__init__(message)
        self.code = code
        self.column = column


class BadRequest(LeewayError):
    """The request itself is wrong. Nothing was changed."""


class Denied(LeewayError):
    """The token is missing or unknown, or its role does not allow this. Nothing was changed."""


class NotFound(LeewayError):
    """There is no such query."""


class Conflict(LeewayError):
    """The change conflicts with what is registered. Nothing was changed."""


class Unavailable(LeewayError):
    """No coordinator served the request in time. A write may still have taken effect."""
