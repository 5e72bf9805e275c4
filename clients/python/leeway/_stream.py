"""Reading a watch's stream, from whichever coordinator is healthy."""

from __future__ import annotations

import json
import logging
import random
import threading
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from http.client import HTTPResponse

from ._coordinators import FAILURES, Coordinators
from ._latest import ServerTime, local_s
from ._model import Json, LeewayError, Unavailable

_LOG = logging.getLogger("leeway")

_UNMEASURED_S = 0.4  # A coordinator that has not been measured may be as far as any on Earth.
_HEARTBEATS_COMPARED = 6  # A lost packet delays some heartbeats without making the stream worse.
_STAY_S = 10.0  # One to three times this passes between looks for a better coordinator.
_SHORTEST_STAY_S = 1.0  # How long a stream is kept that is poor, but the best to be had.
_PAUSE_S = 0.2  # Between attempts, once every coordinator has failed.
_MAX_LINE_BYTES = 64 << 20  # Above the largest answer: 1,000 groups that each rank 100 sources.


class StreamReader(threading.Thread):
    """Hands each event but the heartbeats to `on_event`, until `stopping` is set.

    If it cannot go on, as when its token is refused, it gives the reason to `on_end`.

    To leave an unhealthy coordinator, or to move to a better one, it starts a second reader there,
    and ends once it has read up to that one's first heartbeat. So a move leaves no gap. If that one
    fails first, or the reason for the move has gone by then, this one carries on.
    """

    def __init__(
        self,
        coordinators: Coordinators,
        ids: list[str],
        on_event: Callable[[str, Json, ServerTime], None],
        on_end: Callable[[Exception], None],
        stopping: threading.Event,
        predecessor: StreamReader | None = None,
    ) -> None:
        super().__init__(name="leeway-watch", daemon=True)
        self._coordinators = coordinators
        self._ids = ids
        self._on_event = on_event
        self._on_end = on_end
        self._stopping = stopping
        self._predecessor = predecessor
        self._successor: StreamReader | None = None
        self._replaced_at_us: int | None = None  # The time in its successor's first heartbeat.
        self._failures_in_a_row = 0
        self._wants_to_move = False
        self._next_attempt_s = 0.0  # To leave an unhealthy coordinator, once all have been tried.
        self._denial: LeewayError | None = None  # The first refusal since a heartbeat.
        self._tries_left = 0

    def run(self) -> None:
        try:
            self._read()
        except Exception as failure:
            self._on_end(failure)

    def _read(self) -> None:
        address = self._coordinators.in_order()[0]
        while not self._stopping.is_set() and self._replaced_at_us is None:
            self._coordinators.probe_if_due()
            try:
                self._follow(address)
            except (LeewayError, *FAILURES) as failure:
                self._coordinators.failed(address)
                if self._predecessor:
                    return
                self._raise_if_denied_by_all(failure)
                level = logging.DEBUG if self._all_have_failed() else logging.WARNING
                _LOG.log(level, "%s: %s", address, failure)
                self._failures_in_a_row += 1
                if self._all_have_failed():
                    self._stopping.wait(_PAUSE_S * random.uniform(0.5, 1.5))
                address = self._coordinators.in_order()[0]

    def _raise_if_denied_by_all(self, failure: Exception) -> None:
        """A refusal is final once every coordinator has been tried since."""
        may_pass = isinstance(failure, Unavailable)
        if self._denial is None and isinstance(failure, LeewayError) and not may_pass:
            self._denial, self._tries_left = failure, len(self._coordinators.in_order())
        self._tries_left -= 1
        if self._denial and self._tries_left <= 0:
            raise self._denial

    def _all_have_failed(self) -> bool:
        return self._failures_in_a_row >= len(self._coordinators.in_order())

    def _follow(self, address: str) -> None:
        """Raises if the coordinator fails. Returns if it is worth opening the stream afresh."""
        opened_s = local_s()
        stay_until_s = opened_s + _STAY_S * random.uniform(1, 3)
        server_time = None
        uncertainties_s: deque[float] = deque(maxlen=_HEARTBEATS_COMPARED)
        # Until the first heartbeat, neither the time nor the health is known.
        held_back: list[tuple[str, Json]] = []
        with self._coordinators.exchange(
            address, "POST", "/v1/watch", {"queries": self._ids}, self._silence_s(address)
        ) as (response, sent_s):
            for name, data in _events(response):
                if self._stopping.is_set():
                    return
                if name == "heartbeat":
                    self._denial = None
                    now_us = data["now_us"]
                    if self._replaced_at_us is not None and now_us >= self._replaced_at_us:
                        return
                    server_time = (server_time or ServerTime(sent_s, now_us)).having(now_us)
                    may_leave = local_s() > opened_s + _SHORTEST_STAY_S
                    if data["healthy"]:
                        self._on_healthy()
                    elif uncertainties_s:  # Not the first heartbeat, so the stream is in use.
                        self._seek_healthier_than(address)
                    elif not self._all_have_failed():  # An unhealthy one is better than none.
                        raise Unavailable("not healthy")
                    if not self._take_over(now_us):
                        return
                    uncertainties_s.append(local_s() - server_time.earliest_local_s(now_us))
                    too_uncertain = min(uncertainties_s) > self._max_uncertainty_s(address)
                    if too_uncertain and may_leave and not held_back:
                        return
                    self._coordinators.probe_if_due()
                    if local_s() > stay_until_s:
                        stay_until_s = local_s() + _STAY_S * random.uniform(1, 3)
                        if not self._is_moving() and self._coordinators.better_than(address):
                            self._start_successor()
                elif name == "notice" or self._replaced_at_us is None:
                    held_back.append((name, data))
                if server_time:
                    for event in held_back:
                        self._on_event(*event, server_time)
                    held_back.clear()
        raise Unavailable("the stream ended")

    def _take_over(self, now_us: int) -> bool:
        """Replaces the predecessor, if any. Returns False, and so ends, if that one stays."""
        if self._predecessor and not self._predecessor._wants_to_move:
            self._replaced_at_us = now_us
            return False
        if self._predecessor:
            self._predecessor._replaced_at_us = now_us
            self._predecessor = None
        return True

    def _on_healthy(self) -> None:
        if self._failures_in_a_row:
            self._failures_in_a_row = 0
            self._wants_to_move = False

    def _seek_healthier_than(self, address: str) -> None:
        """The stream stays open meanwhile: its answers say what is wrong, and that may pass."""
        if not self._failures_in_a_row:
            _LOG.warning("%s: not healthy", address)
            self._failures_in_a_row = 1
        self._coordinators.failed(address)
        self._wants_to_move = True
        must_pause = self._all_have_failed() and local_s() < self._next_attempt_s
        if not self._is_moving() and not must_pause:
            self._failures_in_a_row += 1
            self._next_attempt_s = local_s() + _SHORTEST_STAY_S
            self._start_successor()

    def _is_moving(self) -> bool:
        return bool(self._successor and self._successor.is_alive())

    def _start_successor(self) -> None:
        self._wants_to_move = True
        self._successor = StreamReader(
            self._coordinators, self._ids, self._on_event, self._on_end, self._stopping, self
        )
        with suppress(RuntimeError):  # If no thread can start now, this one carries on.
            self._successor.start()

    def _silence_s(self, address: str) -> float:
        """Three heartbeats and a little. On a long path it allows for a heartbeat that is lost, is
        missed when the next arrives, and has to be sent twice more."""
        return max(0.8, 0.55 + 2.5 * self._round_trip_s(address))

    def _max_uncertainty_s(self, address: str) -> float:
        """With more about the coordinator's clock, answers could expire before the next came.
        No stream can have less than a round trip."""
        return max(0.4, 0.2 + self._round_trip_s(address))

    def _round_trip_s(self, address: str) -> float:
        return min(_UNMEASURED_S, self._coordinators.round_trip_s(address) or _UNMEASURED_S)


def _events(response: HTTPResponse) -> Iterator[tuple[str, Json]]:
    """The names and JSON data of Server-Sent Events."""
    name, data = "", b""
    while line := response.readline(_MAX_LINE_BYTES):
        if line.startswith(b"event:"):
            name = line.removeprefix(b"event:").strip().decode()
        elif line.startswith(b"data:"):
            data += line.removeprefix(b"data:")
        elif not line.strip():
            if data:
                yield name, json.loads(data)
            name, data = "", b""
