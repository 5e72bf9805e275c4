"""A coordinator that says what a test tells it to. Its clock is decades from this machine's."""

from __future__ import annotations

import contextlib
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

Json = dict[str, Any]


def now_us() -> int:
    return 1_000_000_000 + time.monotonic_ns() // 1000


def answer(query: str, timestamp_us: int, status: str = "bounded", life_s: float = 600) -> Json:
    return {
        "query": query,
        "revision": 7,
        "status": status,
        "timestamp_us": timestamp_us,
        "expires_us": now_us() + int(life_s * 1e6),
        "lo": 1,
        "hi": 2,
        "a_later_field": True,
    }


class FakeCoordinator(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.address = f"http://127.0.0.1:{self.server_port}"
        self.reply: tuple[int, Json] = 200, {}
        self.events: list[tuple[str, Json]] = []  # Every stream gets them all, from the first.
        self.keys: list[str | None] = []  # The idempotency key of each request.
        self.sequence = 0  # A write that does not follow this many others is refused as stale.
        self.authorization: str | None = None  # Of the last request.
        self.busy_replies = 0  # So many requests are told to come back in a second.
        self.pauses_after_busy_replies = False
        self.healthy = True
        self.paused = False
        self.hangs_on_probes = False  # Otherwise it says that it is not ready while it is paused.
        self.round_trip_s = 0.0  # How far it seems to a probe.
        self.lag_us = 0  # How stale its heartbeats are, after a stream's first.
        self.stopped = threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def stop(self) -> None:
        self.stopped.set()
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    server: FakeCoordinator

    def do_GET(self) -> None:
        if self.path == "/readyz":
            self._answer_probe()
            return
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.authorization = self.headers.get("Authorization")
        self.server.keys.append(self.headers.get("Idempotency-Key"))
        if self.server.paused:
            self.server.stopped.wait()
            return
        status, body = self.server.reply
        after = int(self.headers.get("Leeway-After-Sequence", -1))
        if self.server.sequence > max(after, 0):
            status, body = 503, {"error": {"code": "stale_write", "message": "stale"}}
        is_busy = len(self.server.keys) <= self.server.busy_replies
        if is_busy:
            status, body = 503, {"error": {"code": "unavailable", "message": "busy"}}
            self.server.paused = self.server.pauses_after_busy_replies
        with contextlib.suppress(ConnectionError):
            self.send_response(status)
            if is_busy:
                self.send_header("Retry-After", "1")
            self.send_header("Leeway-Now-Us", str(now_us()))
            self.send_header("Leeway-Sequence", str(self.server.sequence))
            self.end_headers()
            if self.path == "/v1/watch" and status == 200:
                self._stream()
            else:
                self.wfile.write(json.dumps(body).encode())

    do_PUT = do_POST = do_DELETE = do_GET

    def _answer_probe(self) -> None:
        time.sleep(self.server.round_trip_s)
        if self.server.paused and self.server.hangs_on_probes:
            self.server.stopped.wait()
        ready = self.server.healthy and not self.server.paused
        with contextlib.suppress(ConnectionError):
            self.send_response(self.server.reply[0] if ready else 503)
            self.end_headers()

    def _stream(self) -> None:
        sent = lag_us = 0
        while not self.server.stopped.wait(0.05):
            if not self.server.paused:
                news = self.server.events[sent:]
                sent += len(news)
                heartbeat = {"now_us": now_us() - lag_us, "healthy": self.server.healthy}
                for name, data in [*news, ("heartbeat", heartbeat)]:
                    self.wfile.write(f"event: {name}\ndata: {json.dumps(data)}\n\n".encode())
                lag_us = self.server.lag_us

    def log_message(self, format: str, *args: Any) -> None:
        pass
