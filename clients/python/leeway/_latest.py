"""Order and expiry: the two promises that a client keeps by itself."""

from __future__ import annotations

import math
import sys
import threading
import time
from dataclasses import dataclass

from ._model import Answer, Estimate

_DRIFT = 200e-6
_RANK = {"unavailable": 0, "widened": 1, "bounded": 2}


def local_s() -> float:
    """Elapsed seconds. On Linux they include time spent suspended, which `monotonic` leaves out."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.monotonic()


@dataclass(frozen=True)
class ServerTime:
    """The latest that a coordinator's clock can be, as a function of `local_s`.

    It read `server_us` after our request left at `sent_s`. Taking the two as one moment errs only
    towards "later", however long the reply sat in a buffer and whatever our wall clock says.
    """

    sent_s: float
    server_us: int

    def earliest_local_s(self, instant_us: int) -> float:
        return self.sent_s + (instant_us - self.server_us) / 1e6 * (1 - _DRIFT)

    def having(self, reading_us: int) -> ServerTime:
        """Takes in a later reading, which is news only if the coordinator's clock jumped ahead."""
        excess_s = self.earliest_local_s(reading_us) - local_s()
        return ServerTime(self.sent_s - excess_s, self.server_us) if excess_s > 0 else self


@dataclass(frozen=True)
class Held:
    """An answer, and the local time up to which it has certainly not expired."""

    answer: Answer
    good_until_s: float

    @staticmethod
    def of(answer: Answer, server_time: ServerTime) -> Held:
        if answer.status == "unavailable":
            return Held(answer, math.inf)
        return Held(answer, server_time.earliest_local_s(answer.expires_us))

    def now(self) -> Held:
        return self if local_s() < self.good_until_s else Held(self.answer.expired(), math.inf)


class LatestAnswers:
    """The newest answer to each query that has reached one client, by stream or by read."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._by_query: dict[str, Held] = {}

    def admit(self, arrived: Held) -> None:
        with self._lock:
            held = self._by_query.get(arrived.answer.query, arrived)
            self._by_query[arrived.answer.query] = max(held, arrived, key=_age)

    def holds(self, query: str) -> bool:
        with self._lock:
            return query in self._by_query

    def current(self, query: str) -> Held:
        with self._lock:
            return self._by_query[query].now()


def _age(held: Held) -> tuple[int, int, int, int, float]:
    """For one instant a newer revision wins, then the answer that says more, then a replay whose
    deadline is later: every deadline errs towards early, so the later is the better."""
    answer = held.answer
    says = _RANK[answer.status], -_unknowns(answer)
    return answer.timestamp_us, answer.revision, *says, held.good_until_s


def _unknowns(answer: Answer) -> int:
    """How much it leaves open. A later answer for the same instant may settle some of it."""
    of_parts = sum(map(_unknowns_of_one, (answer, *answer.groups)))
    return answer.missing + len(answer.unheard_zones) + of_parts


def _unknowns_of_one(part: Estimate) -> int:
    return sum(
        (
            part.status != "bounded",
            not part.within_bound,
            part.act_on is None,
            part.alert == "unknown",
            part.reason == "catalog_unconfirmed",
        )
    )
