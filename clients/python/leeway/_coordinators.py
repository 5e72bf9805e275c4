"""Which coordinator to try next, and one exchange with it."""

from __future__ import annotations

import json
import math
import ssl
import threading
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from urllib.parse import urlsplit

from ._latest import local_s
from ._model import BadRequest, Conflict, Denied, Json, LeewayError, NotFound, Unavailable

# The ways in which one coordinator can fail while another may do better. The last two are replies
# that cannot be read.
FAILURES = (Unavailable, OSError, HTTPException, ValueError, KeyError)

# A server or a proxy refuses a body, a URL or headers with these, before the API sees them.
_TOO_LARGE = (413, 414, 431)

_PROBE_INTERVAL_S = 10.0
_DOUBT_FACTOR = 10  # One whose readiness or distance is in doubt is probed this much more often.
_PROBE_TIMEOUT_S = 3.0
_SAMPLES_KEPT = 12
_SAMPLES_TO_CONFIRM = 6  # Three probes. Fewer can all fall in one busy moment.


@dataclass
class _Path:
    """What is known of one coordinator. Times are by `local_s`."""

    samples_s: deque[float] = field(default_factory=lambda: deque(maxlen=_SAMPLES_KEPT))
    failed_s: float = -math.inf  # Until a probe that began later finds it ready.
    probed_s: float = -math.inf  # When the last probe began.
    probing: bool = False

    def distance_s(self) -> float:
        """Noise only adds to a round trip, so a coordinator is near until it is proven far."""
        return min(self.samples_s) if len(self.samples_s) >= _SAMPLES_TO_CONFIRM else 0

    def is_probe_due(self) -> bool:
        in_doubt = self.failed_s > -math.inf or len(self.samples_s) < _SAMPLES_TO_CONFIRM
        gap_s = _PROBE_INTERVAL_S / _DOUBT_FACTOR if in_doubt else _PROBE_INTERVAL_S
        return not self.probing and local_s() >= self.probed_s + gap_s


class Coordinators:
    """The coordinators in order of preference: the nearest first, and among those that are about as
    near, the order given. One that fails goes to the back until a probe finds it ready again."""

    def __init__(
        self, addresses: Sequence[str], tls: ssl.SSLContext | None, token: str | None
    ) -> None:
        if isinstance(addresses, str) or not addresses:
            raise ValueError("give a list of coordinators, such as ['http://127.0.0.1:7400']")
        for address in addresses:
            url = urlsplit(address)
            if url.scheme not in ("http", "https") or not url.hostname:
                raise ValueError(f"{address!r} is not an address like 'http://127.0.0.1:7400'")
        self._lock = threading.Lock()
        self._paths = {address: _Path() for address in addresses}
        self._tls = tls
        self._token = token
        # How many writes the catalog had had, as of the last reply. Any earlier value is safe too.
        self._sequence = "0"

    def in_order(self) -> list[str]:
        with self._lock:
            nearest_s = self._nearest_s()

            def rank(address: str) -> tuple[float, float]:
                path = self._paths[address]
                near_s = nearest_s + _margin_s(nearest_s)
                return path.failed_s, max(near_s, path.distance_s())

            return sorted(self._paths, key=rank)

    def better_than(self, current: str) -> str | None:
        """A coordinator worth leaving this healthy one for. A nearer one needs twice the margin
        that makes two count as equally near, so that noise cannot move a watch back and forth."""
        best = self.in_order()[0]
        best_s, current_s = self.round_trip_s(best), self.round_trip_s(current)
        with self._lock:
            if best_s is None or current_s is None or self._paths[best].failed_s > -math.inf:
                return None
            nearest_s = self._nearest_s()
            much_nearer = self._paths[current].distance_s() > nearest_s + 2 * _margin_s(nearest_s)
        given = list(self._paths)
        as_near = best_s <= current_s + _margin_s(current_s)
        given_earlier = given.index(best) < given.index(current)
        return best if much_nearer or (as_near and given_earlier) else None

    def round_trip_s(self, address: str) -> float | None:
        """The least of the recent samples, so a lost packet does not change it."""
        with self._lock:
            return min(self._paths[address].samples_s, default=None)

    def failed(self, address: str) -> None:
        with self._lock:
            self._paths[address].failed_s = local_s()

    def await_sign_of_life(self, address: str, limit_s: float) -> None:
        """Raises one of `FAILURES` unless the coordinator gives some reply in time."""
        with closing(self._connection(address, limit_s)) as connection:
            connection.request("GET", "/readyz")
            connection.getresponse().close()

    def probe_if_due(self) -> None:
        """Returns at once."""
        with self._lock:
            for address, path in self._paths.items():
                if path.is_probe_due():
                    path.probing, path.probed_s = True, local_s()
                    try:
                        threading.Thread(target=self._probe, args=(address,), daemon=True).start()
                    except RuntimeError:  # No thread can start now, so the probe is left out.
                        path.probing = False

    def _probe(self, address: str) -> None:
        path, began_s = self._paths[address], local_s()
        try:
            with closing(self._connection(address, _PROBE_TIMEOUT_S)) as connection:
                for _ in range(2):  # The first also opens the connection.
                    sent_s = local_s()
                    connection.request("GET", "/readyz")
                    response = connection.getresponse()
                    response.read()
                    if response.status != 200:
                        raise Unavailable("not ready")
                    with self._lock:
                        path.samples_s.append(local_s() - sent_s)
        except FAILURES:
            self.failed(address)
        finally:
            with self._lock:
                path.probing = False
                if path.failed_s < began_s:
                    path.failed_s = -math.inf

    def _nearest_s(self) -> float:
        working = (path for path in self._paths.values() if path.failed_s == -math.inf)
        return min((sample for path in working for sample in path.samples_s), default=0)

    @contextmanager
    def exchange(
        self,
        address: str,
        method: str,
        path: str,
        body: Json | None,
        silence_s: float,
        extra_headers: Mapping[str, str] | None = None,
    ) -> Iterator[tuple[HTTPResponse, float]]:
        """Yields a successful response, and when the request was sent, after any handshake.
        Any one wait on its socket fails after `silence_s`."""
        headers = {"Content-Type": "application/json", **(extra_headers or {})}
        if self._token:
            headers["Authorization"] = f"Bearer {self._token.strip()}"
        if "Idempotency-Key" in headers:
            headers["Leeway-After-Sequence"] = self._sequence
        with closing(self._connection(address, silence_s)) as connection:
            connection.connect()
            sent_s = local_s()
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            with connection.getresponse() as response:
                self._sequence = response.getheader("Leeway-Sequence", self._sequence)
                if response.status // 100 != 2:
                    raise _refusal(response)
                yield response, sent_s

    def _connection(self, address: str, timeout_s: float) -> HTTPConnection:
        url = urlsplit(address)
        if url.scheme == "https":
            return HTTPSConnection(url.netloc, timeout=timeout_s, context=self._tls)
        return HTTPConnection(url.netloc, timeout=timeout_s)


def _margin_s(round_trip_s: float) -> float:
    """A coordinator that is no more than this farther than the nearest is about as near."""
    return 0.010 + round_trip_s / 10


def _refusal(response: HTTPResponse) -> LeewayError:
    try:
        error = json.load(response)["error"]
        details = error["message"], error["code"], error.get("column")
    except (ValueError, KeyError, TypeError):
        if response.status in _TOO_LARGE:
            return BadRequest(f"HTTP {response.status}: the request is too large", "too_large")
        return Unavailable(f"HTTP {response.status}, and not from a Leeway coordinator")
    if response.status // 100 != 4:
        unavailable = Unavailable(*details)
        wait = response.getheader("Retry-After", "")
        unavailable.retry_after_s = int(wait) if wait.isdecimal() else None
        unavailable.pending = error.get("pending") is True
        return unavailable
    kinds = {401: Denied, 403: Denied, 404: NotFound, 409: Conflict}
    return kinds.get(response.status, BadRequest)(*details)
