#!/usr/bin/env python3
"""Takes real daemons through their start, a rolling restart and a bad deploy, beside Prometheus.

Every other daemon is killed, and the rest are stopped. The test passes if the new servers' partial
windows come to Prometheus's rate, if a tolerant rate is 99% usable through the restarts
and always holds the true rate, and if the deploy's alert fires within 10 s of
Prometheus's. It uses only loopback, takes about two windows, and leaves nothing running.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlencode
from urllib.request import urlopen

from compare import start_prometheus
from leeway import Answer, Client
from processes import LEEWAY, Cluster, Processes, run_in_temporary_folder

REQUESTS_PER_S = 100
BAD_SHARE = 0.2
STEP_S = 0.5
STARTS_APART_S = 15


class Application:
    """An exporter whose counters start again under a new label at each deploy."""

    def __init__(self) -> None:
        self.build = (1, time.monotonic())
        page = self.page

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(200)
                self.send_header("Content-Type", "text/plain; version=0.0.4")
                self.end_headers()
                self.wfile.write(page().encode())

            def log_message(self, *_: object) -> None:
                pass

        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def page(self) -> str:
        build, since_s = self.build
        total = REQUESTS_PER_S * (time.monotonic() - since_s)
        failed = total * BAD_SHARE * (build - 1)
        return (f'requests_total{{build="{build}",code="200"}} {total - failed:.0f}\n'
                f'requests_total{{build="{build}",code="500"}} {failed:.0f}\n')


class Server:
    def __init__(self, processes: Processes, name: str, relay_port: int, keeps_state: bool) -> None:
        self.processes = processes
        self.name = name
        self.application = Application()
        self.address = f"127.0.0.1:{self.application.server.server_port}"
        self.config = processes.folder / f"{name}.toml"
        self.config.write_text("\n".join([
            f'id = "{name}"', f'relays = ["127.0.0.1:{relay_port}"]',
            f'state_dir = "{name}"' if keeps_state else "",
            "[[prometheus]]", f'url = "http://{self.address}/metrics"']))
        self.agent = self.start()

    def start(self) -> subprocess.Popen[bytes]:
        return self.processes.start(self.name, LEEWAY, "agent", "--config", self.config)

    def restart(self, is_killed: bool) -> None:
        (self.agent.kill if is_killed else self.agent.terminate)()
        self.agent.wait()
        self.agent = self.start()


def await_usable(client: Client, query: str, patience_s: float) -> float:
    began_s = time.monotonic()
    while client.answer(query).usable is None:
        assert time.monotonic() - began_s < patience_s, client.answer(query)
        time.sleep(0.1)
    return time.monotonic() - began_s


def compare_partial(client: Client, servers: int, query_url: str, window_s: int) -> None:
    """The two systems begin to read the pages at different times, for which there is a margin."""
    answer = client.answer("partial")
    with urlopen(query_url, timeout=30) as reply:
        theirs = float(json.load(reply)["data"]["result"][0]["value"][1])
    print(f"With {answer.partial} partial windows, the rate was {answer.usable}. "
          f"Prometheus had {theirs:.1f}.")
    assert answer.partial == servers and answer.usable is not None, answer
    assert abs(answer.usable.lo - theirs) <= REQUESTS_PER_S * servers * STARTS_APART_S / window_s


def restart_in_turn(client: Client, servers: list[Server], pause_s: float) -> float:
    """Returns the share of the time for which the rate was usable."""
    answers: list[Answer] = []
    for number, server in enumerate(servers):
        server.restart(is_killed=number % 2 == 1)
        for _ in range(round(pause_s / STEP_S)):
            time.sleep(STEP_S)
            answers.append(client.answer("rate"))
    truth = REQUESTS_PER_S * len(servers)
    for answer in answers:
        # The margin is for the pages' rounding to whole requests.
        interval = answer.interval
        assert interval is None or interval.lo - 1 <= truth <= interval.hi + 1, answer
    return sum(answer.usable is not None for answer in answers) / len(answers)


def deploy(client: Client, servers: list[Server], query_url: str,
           patience_s: float) -> dict[str, float]:
    """Returns after how many seconds each system's alert fired."""
    began_s = time.monotonic()
    for server in servers:
        server.application.build = (2, began_s)
    fired: dict[str, float] = {}
    while len(fired) < 2 and time.monotonic() - began_s < patience_s:
        time.sleep(STEP_S)
        with urlopen(query_url, timeout=30) as reply:
            if json.load(reply)["data"]["result"]:
                fired.setdefault("Prometheus", time.monotonic() - began_s)
        if client.answer("errors").alert == "firing":
            fired.setdefault("Leeway", time.monotonic() - began_s)
    return fired


def run(processes: Processes, options: argparse.Namespace) -> None:
    cluster = Cluster(processes)
    servers = [Server(processes, f"web-{n}", cluster.relay_port, not options.no_state)
               for n in range(options.servers)]
    prometheus = start_prometheus(processes, [{"targets": [server.address for server in servers]}])
    client = Client([cluster.url], timeout_s=120)
    rate = f"sum(rate(requests_total[{options.window}s]))"
    errors = f'sum(rate(requests_total{{code="500"}}[{options.window}s])) / {rate} > 0.05'
    client.put_query("rate", f"{rate} within 2% tolerate 2 missing")
    client.put_query("partial", f"{rate} within 2% allow partial windows")
    time.sleep(options.window / 4)
    compare_partial(client, len(servers), f"{prometheus}/api/v1/query?{urlencode({'query': rate})}",
                    options.window)
    await_usable(client, "rate", options.window + 120)
    time.sleep(30)

    client.put_query("errors", f"{errors} tolerate 2 missing")
    print(f"A query with a new window was usable after {await_usable(client, 'errors', 30):.1f} s.")
    share = restart_in_turn(client, servers, options.pause)
    print(f"Through the restarts, the rate was {share:.1%} usable.")
    assert share >= 0.99
    fired = deploy(client, servers, f"{prometheus}/api/v1/query?{urlencode({'query': errors})}",
                   2 * options.window)
    for name, after_s in fired.items():
        print(f"The alert fired in {name} after {after_s:.1f} s.")
    assert fired["Leeway"] <= fired["Prometheus"] + 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--servers", type=int, default=20)
    parser.add_argument("--window", type=int, default=300, help="in seconds")
    parser.add_argument("--pause", type=float, default=8, help="seconds between restarts")
    parser.add_argument("--no-state", action="store_true", help="do without state_dir")
    options = parser.parse_args()
    run_in_temporary_folder(lambda processes: run(processes, options))


if __name__ == "__main__":
    main()
