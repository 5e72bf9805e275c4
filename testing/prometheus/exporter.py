"""An application's exporter, whose counters rise at steady and known rates."""

from __future__ import annotations

import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

# These are the default buckets of Prometheus's client libraries.
BUCKET_EDGES = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10]


def rates_of(server: int) -> dict[str, float]:
    """Every series, and how much it rises in a second. Servers differ in traffic and customers."""
    requests = 1_000 * (server + 1)
    rates = {
        'http_requests_total{code="200"}': requests,
        'http_requests_total{code="500"}': 7 * (server + 2),
        'http_requests_total{code="503"}': 3,
        'origin_bytes_total': 1e6 * (server + 1),
        'request_duration_seconds_bucket{le="+Inf"}': requests,
    }
    for edge in BUCKET_EDGES:
        share = 1 - 0.5 ** (edge / (0.03 + 0.01 * server))
        rates[f'request_duration_seconds_bucket{{le="{edge}"}}'] = requests * share
    for customer in range(4 * server, 4 * server + 9):
        rates[f'bytes_sent_total{{customer="c{customer}"}}'] = 1e6 * 1.5**customer
    return rates


class Exporter(ThreadingHTTPServer):
    """Serves one server's page on loopback, until it is shut down."""

    def __init__(self, server: int) -> None:
        rates = rates_of(server)
        started_s = time.monotonic()

        class Page(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                elapsed_s = time.monotonic() - started_s
                lines = (f"{series} {rate * elapsed_s}\n" for series, rate in rates.items())
                page = "".join(lines).encode()
                self.send_response(200)
                self.send_header("Content-Type", "text/plain; version=0.0.4")
                self.send_header("Content-Length", str(len(page)))
                self.end_headers()
                self.wfile.write(page)

            def log_message(self, *_: object) -> None:
                pass

        super().__init__(("127.0.0.1", 0), Page)
        threading.Thread(target=self.serve_forever, daemon=True).start()
