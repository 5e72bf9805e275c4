"""Which coordinator to try next, and one exchange with it."""

from __future__ import annotations

import json
import ssl
import threading
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from urllib.parse import urlsplit

from ._model import BadRequest, Conflict, Denied, Json, LeewayError, NotFound, Unavailable

# The ways in which one coordinator can fail while another may do better. The last two are replies
# that cannot be read.
FAILURES = (Unavailable, OSError, HTTPException, ValueError, KeyError)


class Coordinators:
    """The coordinators in order of preference. One that fails goes to the back."""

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
        self._line = list(addresses)
        self._tls = tls
        self._token = token

    def in_order(self) -> list[str]:
        with self._lock:
            return list(self._line)

    def failed(self, address: str) -> None:
        with self._lock:
            self._line.remove(address)
            self._line.append(address)

    @contextmanager
    def exchange(
        self,
        address: str,
        method: str,
        path: str,
        body: Json | None,
        silence_s: float,
        idempotency_key: str | None = None,
    ) -> Iterator[HTTPResponse]:
        """Yields a successful response. Any one wait on its socket fails after `silence_s`."""
        headers = {"Content-Type": "application/json"}
        if self._token:
            headers["Authorization"] = f"Bearer {self._token.strip()}"
        if idempotency_key:
            headers["Idempotency-Key"] = idempotency_key
        with closing(self._connection(address, silence_s)) as connection:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            with connection.getresponse() as response:
                if response.status // 100 != 2:
                    raise _refusal(response)
                yield response

    def _connection(self, address: str, timeout_s: float) -> HTTPConnection:
        url = urlsplit(address)
        if url.scheme == "https":
            return HTTPSConnection(url.netloc, timeout=timeout_s, context=self._tls)
        return HTTPConnection(url.netloc, timeout=timeout_s)


def _refusal(response: HTTPResponse) -> LeewayError:
    try:
        error = json.load(response)["error"]
        details = error["message"], error["code"], error.get("column")
    except (ValueError, KeyError, TypeError):
        return Unavailable(f"HTTP {response.status}, and not from a Leeway coordinator")
    if response.status // 100 != 4:
        return Unavailable(*details)
    kinds = {401: Denied, 403: Denied, 404: NotFound, 409: Conflict}
    return kinds.get(response.status, BadRequest)(*details)
