"""A live feed of answers, as an iterator."""

from __future__ import annotations

import math
import threading
from collections import deque

from ._coordinators import Coordinators
from ._latest import Held, LatestAnswers, ServerTime, local_s
from ._model import Answer, Deleted, Estimate, Json, Notice
from ._stream import StreamReader

_MAX_NOTICES = 10_000
_NOTICES_REMEMBERED = 1_024
_LONGEST_WAIT_S = 1.0


class Watch:
    """Yields each change of a query's current answer, and estimates, notices and deletions.

    An answer stands until the next one for the same query, which is an unavailable one if nothing
    newer comes before it expires. What replaces an expired answer comes before all else. A slow
    consumer skips to the newest answers and estimates, and beyond 10,000 waiting notices it loses
    the oldest. Use it in a `with` block, or call `close`.

    It raises `Denied` once its token is refused, or `BadRequest` if it has too many ids. None of
    its answers stands any longer then.
    """

    def __init__(self, coordinators: Coordinators, latest: LatestAnswers, ids: list[str]) -> None:
        self._latest = latest
        self._closed = threading.Event()
        self._changed = threading.Condition()  # Guards all that follows.
        self._notices: deque[Notice] = deque(maxlen=_MAX_NOTICES)
        self._recent: deque[Json] = deque(maxlen=_NOTICES_REMEMBERED)  # A move repeats some.
        self._estimates: dict[tuple[str, frozenset[tuple[str, str]]], Estimate] = {}
        self._due: dict[str, bool] = {}  # Queries to look at, in turn, and whether each exists.
        self._expired: deque[str] = deque()  # Due queries that are looked at before their turn.
        self._hastened: set[str] = set()  # Each may be so once a turn, so that no query starves.
        self._shown: dict[str, Held] = {}
        self._next_expiry_s = math.inf
        self._failure: Exception | None = None
        StreamReader(coordinators, ids, self._take_in, self._end, self._closed).start()

    def __enter__(self) -> Watch:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Watch:
        return self

    def __next__(self) -> Answer | Estimate | Notice | Deleted:
        with self._changed:
            while not self._closed.is_set():
                self._find_expired()
                if self._expired:
                    if change := self._show(self._expired.popleft()):
                        return change
                elif self._due:
                    if change := self._take_turn(next(iter(self._due))):
                        return change
                elif self._notices:
                    notice = self._notices.popleft()
                    if not self._is_outdated(notice):
                        return notice
                elif self._estimates:
                    estimate = self._estimates.pop(next(iter(self._estimates)))
                    if self._follows_shown_answer(estimate):
                        return estimate
                else:
                    self._changed.wait(min(_LONGEST_WAIT_S, self._next_expiry_s - local_s()))
        if self._failure:
            raise self._failure
        raise StopIteration

    def close(self) -> None:
        """Ends the iteration. Any thread may call."""
        with self._changed:
            self._closed.set()
            self._changed.notify_all()

    def _end(self, failure: Exception) -> None:
        with self._changed:
            if not self._closed.is_set():
                self._failure = failure
            self.close()

    def _take_in(self, name: str, data: Json, server_time: ServerTime) -> None:
        with self._changed:
            if name == "answer":
                self._latest.admit(Held.of(Answer.from_json(data), server_time))
                self._due[data["query"]] = True
            elif name == "deleted":
                self._due[data["query"]] = False
            elif name == "notice" and data not in self._recent:
                self._recent.append(data)
                self._notices.append(Notice.from_json(data))
            elif name == "estimate":
                estimate = Estimate.from_json(data)
                self._estimates[estimate.query, frozenset(estimate.labels.items())] = estimate
            self._changed.notify_all()

    def _is_outdated(self, notice: Notice) -> bool:
        """A coordinator whose catalog lags may still tell of a query that has been replaced."""
        held = self._shown.get(notice.query)
        return bool(held and notice.revision is not None and notice.revision < held.answer.revision)

    def _follows_shown_answer(self, estimate: Estimate) -> bool:
        held = self._shown.get(estimate.query)
        return bool(held and held.answer.bounded and held.answer.timestamp_us == estimate.answer_us)

    def _find_expired(self) -> None:
        now_s = local_s()
        if now_s < self._next_expiry_s:
            return
        self._next_expiry_s = math.inf
        for query, held in self._shown.items():
            if held.good_until_s <= now_s:
                self._due.setdefault(query, True)
                if query not in self._hastened:
                    self._hastened.add(query)
                    self._expired.append(query)
            else:
                self._next_expiry_s = min(self._next_expiry_s, held.good_until_s)

    def _take_turn(self, query: str) -> Answer | Deleted | None:
        change = self._show(query)
        self._due.pop(query, None)
        self._hastened.discard(query)
        return change

    def _show(self, query: str) -> Answer | Deleted | None:
        """Expiry is judged here, on the way out, so time spent waiting for the consumer counts."""
        before = self._shown.pop(query, None)
        if not self._due[query]:
            del self._due[query]
            self._hastened.discard(query)
            return Deleted(query)
        now = self._shown[query] = self._latest.current(query)
        self._next_expiry_s = min(self._next_expiry_s, now.good_until_s)
        return None if before and before.answer == now.answer else now.answer
