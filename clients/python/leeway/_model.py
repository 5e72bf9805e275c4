"""What the API speaks of. Times are Unix microseconds, by the coordinators' clocks."""

from __future__ import annotations

from dataclasses import dataclass, field, replace
from typing import Any, Literal, NamedTuple

Json = dict[str, Any]
Status = Literal["bounded", "widened", "unavailable"]
Alert = Literal["firing", "clear", "unknown"]
Basis = Literal["all", "reported"]


class Interval(NamedTuple):
    """The values from `lo` to `hi`, both included."""

    lo: float
    hi: float


@dataclass(frozen=True)
class Query:
    """A registered query: its id, its text, and a revision that grows with each change.

    `warnings` tells of the labels and values that it names and no source has at present.
    `changed_by` names the token that changed it last, if that is known.
    `pending` is true while a region that is cut off may still answer by an earlier revision.
    """

    id: str
    query: str
    revision: int
    warnings: tuple[str, ...] = ()
    labels: dict[str, str] = field(default_factory=dict, hash=False)
    annotations: dict[str, str] = field(default_factory=dict, hash=False)
    changed_by: str | None = None
    pending: bool = False

    @staticmethod
    def from_json(body: Json) -> Query:
        return Query(body["id"], body["query"], body["revision"], tuple(body.get("warnings", ())),
                     body.get("labels", {}), body.get("annotations", {}),
                     body.get("changed_by"), body.get("pending", False))


@dataclass(frozen=True)
class ProcessStatus:
    """A catalog member (named by its address), a coordinator, or a relay (named ZONE/ID).

    `reason` says why it is not safe to restart. `expires_us` is by kind of key.
    """

    role: Literal["catalog", "coordinator", "relay"]
    name: str
    state: Literal["up", "standby", "starting", "unhealthy", "down", "unknown"]
    safe_to_restart: bool
    reason: str | None
    zone: str | None
    expires_us: dict[str, int] = field(hash=False)

    @staticmethod
    def from_json(body: Json) -> ProcessStatus:
        return ProcessStatus(body["role"], body["name"], body["state"], body["safe_to_restart"],
                             body.get("reason"), body.get("zone"), body["expires_us"])


@dataclass(frozen=True)
class ClusterStatus:
    """The cluster as one coordinator sees it.

    It is `healthy` if that coordinator is `ready` to serve clients and there are no `problems`,
    such as lost redundancy. `warnings` tell of redundancy that there never was, and of keys that
    expire soon.
    """

    coordinator: str
    healthy: bool
    ready: bool
    problems: tuple[str, ...]
    warnings: tuple[str, ...]
    processes: tuple[ProcessStatus, ...]

    @staticmethod
    def from_json(body: Json) -> ClusterStatus:
        return ClusterStatus(body["coordinator"], body["healthy"], body["ready"],
                             tuple(body["problems"]), tuple(body["warnings"]),
                             tuple(ProcessStatus.from_json(one) for one in body["processes"]))


@dataclass(frozen=True)
class Ranked:
    """A leader of a topk or a bottomk. Its rank is certain if the two ranks are equal.

    A series or a group has `labels`, and `source` is then their values. `reported` is its value
    over the members that reported, if some are missing that may add to it.
    """

    source: str
    interval: Interval
    best_rank: int
    worst_rank: int
    labels: dict[str, str] = field(default_factory=dict, hash=False)
    reported: Interval | None = None

    @staticmethod
    def from_json(body: Json) -> Ranked:
        return Ranked(
            body["source"],
            _ends_in(body),
            body["best_rank"],
            body["worst_rank"],
            body.get("labels", {}),
            _ends_in(body["reported"]) if "reported" in body else None,
        )


@dataclass(frozen=True, kw_only=True)
class Result:
    """What is known of one value: a whole answer's, or that of one group in it.

    The true value lies in `interval`, which an unavailable one lacks. When members are missing,
    `missing_sources` names up to 100 and `reported` covers the rest, and `within_bound` says whether
    `interval` still meets the bound. An `alert` that is firing or clear is certain, over the members
    that `alert_on` says. `excluded` counts the selected sources that are not members, because they
    are in maintenance. For a histogram's quantile, `interval` holds the
    number that Prometheus interpolates, and `bucket` holds the real quantile.
    """

    status: Status
    interval: Interval | None = None
    allowed_width: float | None = None
    within_bound: bool = False
    act_on: Basis | None = None
    members: int = 0
    missing: int = 0
    excluded: int = 0
    partial: int = 0
    reason: str | None = None
    missing_sources: tuple[str, ...] = ()
    reported: Interval | None = None
    peak: float | None = None
    bucket: Interval | None = None
    ranking: tuple[Ranked, ...] = ()
    alert: Alert | None = None
    alert_on: Basis | None = None

    @property
    def bounded(self) -> Interval | None:
        """The interval, but only if it is bounded."""
        return self.interval if self.status == "bounded" else None

    @property
    def usable(self) -> Interval | None:
        """The one check that a controller needs: the interval to act on, or None if it must not.

        It meets the bound, and lacks no more members than the query tolerates. `act_on` says whether
        it covers all the members or those that reported. Without a tolerance, this is `bounded`.
        """
        if self.act_on is None:
            return self.bounded
        return self.interval if self.act_on == "all" else self.reported


@dataclass(frozen=True, kw_only=True)
class Group(Result):
    """The members that share these values of the labels in a query's `by`."""

    labels: dict[str, str]


@dataclass(frozen=True)
class Window:
    """How much of a query's window over answers was not seen in full, where it lacks most.

    `missing_us` has no usable value, and is left out of `reported`. `incomplete_us` counts there
    although some servers were missing. `undefined_us` was 0 / 0, and `early_us` is from before
    Leeway began to keep the window's steps.
    """

    length_us: int
    missing_us: int
    incomplete_us: int
    undefined_us: int
    early_us: int

    @staticmethod
    def from_json(body: Json) -> Window:
        return Window(body["length_us"], body["missing_us"], body["incomplete_us"],
                      body["undefined_us"], body["early_us"])


@dataclass(frozen=True, kw_only=True)
class Answer(Result):
    """What is known of a query at `timestamp_us`.

    A query with `by` has `groups` and no interval of its own. It is bounded only if all of them
    are, and as an alert it is firing if any of them is. `unheard_zones` names up to 100 zones that
    were not heard, and may have new members that it lacks. `late` says that a member reported only
    after its lease had run out, whatever the `reason`.
    """

    query: str
    revision: int
    timestamp_us: int
    expires_us: int
    groups: tuple[Group, ...] = ()
    filling_until_us: int | None = None
    unheard_zones: tuple[str, ...] = ()
    late: bool = False
    window: Window | None = None

    def expired(self) -> Answer:
        return replace(
            self,
            status="unavailable",
            reason="expired",
            interval=None,
            allowed_width=None,
            within_bound=False,
            act_on=None,
            reported=None,
            peak=None,
            bucket=None,
            ranking=(),
            alert=self.alert and "unknown",
            alert_on=None,
            groups=(),
        )

    @staticmethod
    def from_json(body: Json) -> Answer:
        groups = body.get("groups", ())
        return Answer(
            query=body["query"],
            revision=body["revision"],
            timestamp_us=body.get("timestamp_us", 0),
            expires_us=body.get("expires_us", 0),
            groups=tuple(Group(labels=each["labels"], **_estimate_in(each)) for each in groups),
            filling_until_us=body.get("filling_until_us"),
            unheard_zones=tuple(body.get("unheard_zones", ())),
            late=body.get("late", False),
            window=Window.from_json(body["window"]) if "window" in body else None,
            **_estimate_in(body),
        )


def _estimate_in(body: Json) -> Json:
    return {
        "status": body["status"],
        "interval": _interval_in(body),
        "allowed_width": body.get("allowed_width"),
        "within_bound": body.get("within_bound", False),
        "act_on": body.get("act_on"),
        "members": body.get("members", 0),
        "missing": body.get("missing", 0),
        "excluded": body.get("excluded", 0),
        "partial": body.get("partial", 0),
        "reason": body.get("reason"),
        "missing_sources": tuple(body.get("missing_sources", ())),
        "reported": _interval_in(body.get("reported", {})),
        "peak": body.get("peak"),
        "bucket": _interval_in(body.get("bucket", {})),
        "ranking": tuple(map(Ranked.from_json, body.get("ranking", ()))),
        "alert": body.get("alert"),
        "alert_on": body.get("alert_on"),
    }


def _interval_in(body: Json) -> Interval | None:
    return _ends_in(body) if "lo" in body and "hi" in body else None


def _ends_in(body: Json) -> Interval:
    """An open end arrives as the string "Infinity" or "-Infinity"."""
    return Interval(float(body["lo"]), float(body["hi"]))


@dataclass(frozen=True)
class MissingMember:
    """A member that an answer lacks, why, and where the answer takes its value to be."""

    id: str
    zone: str
    metric: str
    reason: str
    assumed: Interval
    failing_inputs: tuple[str, ...] = ()

    @staticmethod
    def from_json(body: Json) -> MissingMember:
        inputs = tuple(body.get("failing_inputs", ()))
        return MissingMember(
            body["id"], body["zone"], body["metric"], body["reason"], _ends_in(body), inputs
        )


@dataclass(frozen=True)
class MaintenanceWindow:
    """Some sources that count in no query until `until_us`."""

    name: str
    sources: tuple[str, ...]
    until_us: int

    @staticmethod
    def from_json(body: Json) -> MaintenanceWindow:
        return MaintenanceWindow(body["name"], tuple(body["sources"]), body["until_us"])


@dataclass(frozen=True)
class Notice:
    """A spike: at some instant of the span a max was at least `lo`, or a min at most `hi`.

    `labels` are the group's, for a query with `by`. An alert is told only of spikes that make it
    fire, and then `alert` says so. `revision` is that of the query which it is about.
    """

    query: str
    source: str
    from_us: int
    until_us: int
    lo: float | None
    hi: float | None
    labels: dict[str, str] = field(default_factory=dict, hash=False)
    alert: Alert | None = None
    revision: int | None = None

    @staticmethod
    def from_json(body: Json) -> Notice:
        span = body["from_us"], body["until_us"]
        value = body.get("lo"), body.get("hi")
        details = body.get("labels", {}), body.get("alert"), body.get("revision")
        return Notice(body["query"], body["source"], *span, *value, *details)


@dataclass(frozen=True)
class Estimate:
    """A guess at a query's value since the answer stamped `answer_us`. It promises nothing.

    It stands until the next estimate or answer. `labels` are the group's, for a query with `by`.
    """

    query: str
    at_us: int
    answer_us: int
    value: float
    labels: dict[str, str] = field(default_factory=dict, hash=False)

    @staticmethod
    def from_json(body: Json) -> Estimate:
        return Estimate(
            body["query"], body["at_us"], body["answer_us"], body["value"], body.get("labels", {})
        )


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
    """No coordinator served the request in time. A write may still have taken effect.

    If the cluster had no time for it, `retry_after_s` says how long to wait before trying again.
    If `pending` is true, the write is saved, but a region that is cut off may answer without it.
    """

    retry_after_s: int | None = None
    pending: bool = False
