"""Reading a watch's stream, from whichever coordinator is healthy."""

from __future__ import annotations

import json
import logging
import random
import threading
from collections.abc import Callable, Iterator
from http.client import HTTPResponse

from ._coordinators import FAILURES, Coordinators
from ._latest import ServerTime, local_s
from ._model import Json, LeewayError, Unavailable

_LOG = logging.getLogger("leeway")

_SILENCE_S = 0.8  # Three heartbeats, and a little.
_MAX_UNCERTAINTY_S = 0.4  # With more, answers would expire here before the next came.
_SHORTEST_STAY_S = 1.0  # How long a stream is kept that is poor, but the best to be had.
_PAUSE_S = 0.2  # Between attempts, once every coordinator has failed.
_MAX_LINE_BYTES = 64 << 20  # Above the largest answer: 1,000 groups that each rank 100 sources.


class StreamReader(threading.Thread):
    """Hands each event but the heartbeats to `on_event`, until `stopping` is set."""

    def __init__(
        self,
        coordinators: Coordinators,
        ids: list[str],
        on_event: Callable[[str, Json, ServerTime], None],
        stopping: threading.Event,
    ) -> None:
        super().__init__(name="leeway-watch", daemon=True)
        self._coordinators = coordinators
        self._request = {"queries": ids}
        self._on_event = on_event
        self._stopping = stopping
        self._failures_in_a_row = 0

    def run(self) -> None:
        while not self._stopping.is_set():
            address = self._coordinators.in_order()[0]
            try:
                self._follow(address)
            except (LeewayError, *FAILURES) as failure:
                level = logging.DEBUG if self._all_have_failed() else logging.WARNING
                _LOG.log(level, "%s: %s", address, failure)
                self._coordinators.failed(address)
                self._failures_in_a_row += 1
                if self._all_have_failed():
                    self._stopping.wait(_PAUSE_S * random.uniform(0.5, 1.5))

    def _all_have_failed(self) -> bool:
        return self._failures_in_a_row >= len(self._coordinators.in_order())

    def _follow(self, address: str) -> None:
        """Raises if the coordinator fails. Returns if it is worth opening the stream afresh."""
        opened_s = local_s()
        server_time = None
        # Until the first heartbeat, neither the time nor the health is known.
        held_back: list[tuple[str, Json]] = []
        with self._coordinators.exchange(
            address, "POST", "/v1/watch", self._request, _SILENCE_S
        ) as response:
            for name, data in _events(response):
                if self._stopping.is_set():
                    return
                if name == "heartbeat":
                    now_us = data["now_us"]
                    server_time = (server_time or ServerTime(opened_s, now_us)).having(now_us)
                    may_leave = local_s() > opened_s + _SHORTEST_STAY_S
                    self._check_health(data["healthy"], may_leave)
                    uncertainty_s = local_s() - server_time.earliest_local_s(now_us)
                    if uncertainty_s > _MAX_UNCERTAINTY_S and may_leave and not held_back:
                        return
                else:
                    held_back.append((name, data))
                if server_time:
                    for event in held_back:
                        self._on_event(*event, server_time)
                    held_back.clear()
        raise Unavailable("the stream ended")

    def _check_health(self, healthy: bool, may_leave: bool) -> None:
        """An unhealthy coordinator is better than none: its answers say what is wrong."""
        if healthy:
            self._failures_in_a_row = 0
        elif may_leave or not self._all_have_failed():
            raise Unavailable("not healthy")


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
