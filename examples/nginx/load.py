"""A load generator that keeps its own record, for Leeway's answers to be compared with."""

from __future__ import annotations

import http.client
import threading
import time
from collections.abc import Callable

_LONGEST_RUN_S = 300
_RETRY_S = 0.1

# An answer is made of rates over the agent's window, which ends at its last sample. That is up to
# two intervals before the answer's timestamp, and the window's length is right to one interval.
_WINDOW_LENGTHS_S = (2.7, 3.6, 4.5)
_SAMPLE_AGES_S = [step / 20 for step in range(41)]

# nginx and this generator may put a request, or a failure, on different sides of a window's edge.
_EDGE_SHARE = 0.01

Measure = Callable[[list[int], float], float]


def requests_per_second(statuses: list[int], seconds: float) -> float:
    return len(statuses) / seconds


def error_percent(statuses: list[int], _seconds: float) -> float:
    return 100 * sum(status >= 500 for status in statuses) / max(1, len(statuses))


class Load:
    """Steady requests to one port of this machine, over one connection, until closed."""

    def __init__(self, port: int, per_second: int, fail_every: int) -> None:
        self.per_second = per_second
        self.fail_every = fail_every
        self._connection = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
        self._responses: list[tuple[float, int]] = []
        self._closed = threading.Event()
        threading.Thread(target=self._run, daemon=True).start()

    def close(self) -> None:
        self._closed.set()

    def counted(self, measure: Measure, at_s: float) -> tuple[float, float]:
        """The least and greatest of a measure, over the windows that an agent may have used."""
        recent = [response for response in self._responses if response[0] > at_s - 10]
        values = []
        for length_s in _WINDOW_LENGTHS_S:
            for age_s in _SAMPLE_AGES_S:
                end_s = at_s - age_s
                statuses = [status for when_s, status in recent if 0 <= end_s - when_s < length_s]
                values.append(measure(statuses, length_s))
        return min(values) * (1 - _EDGE_SHARE), max(values) * (1 + _EDGE_SHARE)

    def _run(self) -> None:
        due_s = time.monotonic()
        last_s = due_s + _LONGEST_RUN_S
        while due_s < last_s and not self._closed.wait(max(0.0, due_s - time.monotonic())):
            try:
                self._request()
                due_s += 1 / self.per_second
            except (OSError, http.client.HTTPException):
                self._connection.close()
                due_s = time.monotonic() + _RETRY_S

    def _request(self) -> None:
        fails = len(self._responses) % self.fail_every == 0
        self._connection.request("GET", "/broken" if fails else "/")
        response = self._connection.getresponse()
        response.read()
        self._responses.append((time.time(), response.status))
