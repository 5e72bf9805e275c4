#!/usr/bin/env python3
"""Steps the wall clock of a real agent, relay and coordinator in turn, and checks every answer.

Each process has a clock of its own from faketime, which must be installed. The machine's clock is
left alone, and gives the truth. This takes about three minutes, and uses only loopback.
"""

from __future__ import annotations

import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / folder) for folder in ("clients/python", "examples/nginx")]

from leeway import Client, LeewayError  # noqa: E402
from processes import LEEWAY, Cluster, Processes, run_in_temporary_folder  # noqa: E402

RATE = 100
QUERIES = {"rate": "sum(rate(work_total[10s])) within 10%", "time": "max(true_time) within 5"}
BEGAN_S = time.time()
# A sample stands for two intervals after its read, which may take a third.
OLDEST_SAMPLE_S = 3
# A stepped clock is doubted for 30 s, and a window may have to fill after that.
RECOVERY_S = 90
STEADY_BEATS = 5
OFFSETS_S = [
    *((role, offset_s) for role in ("agent", "relay") for offset_s in (0.5, -5, 3600, 0)),
    *(("coordinator", offset_s) for offset_s in (-5, 0)),
]


class Page(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        age_s = time.time() - BEGAN_S
        body = f"work_total {RATE * age_s}\ntrue_time {age_s}\n".encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        pass


class ProcessesWithClocks(Processes):
    def start(self, name: str, *command: str | Path) -> subprocess.Popen[bytes]:
        self.set_offset(name, 0)
        return super().start(name, *self._with_clock(name), *command)

    def set_offset(self, name: str, offset_s: float) -> None:
        draft = self.folder / "draft"
        draft.write_text(f"{offset_s:+}\n")
        draft.replace(self.folder / f"{name}.clock")
        before_s = time.time()
        shown_s = float(subprocess.check_output([*self._with_clock(name), "date", "+%s.%N"]))
        if not before_s <= shown_s - offset_s <= time.time():
            raise AssertionError("faketime did not move the clock")

    def _with_clock(self, name: str) -> list[str]:
        ask = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
        return [
            "env",
            f"LD_PRELOAD={subprocess.check_output(ask, text=True).strip()}",
            f"FAKETIME_TIMESTAMP_FILE={self.folder / name}.clock",
            "FAKETIME_NO_CACHE=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
        ]


def bounded_instant_us(client: Client, name: str, is_dated_truly: bool) -> int | None:
    """Returns the instant of the query's answer if that is bounded, and fails if it is wrong."""
    try:
        answer = client.answer(name)
    except LeewayError:
        return None
    if answer.status != "bounded":
        return None
    age_s = answer.timestamp_us / 1e6 - BEGAN_S
    least, most = (RATE, RATE) if name == "rate" else (age_s - OLDEST_SAMPLE_S, age_s)
    is_true = answer.interval.lo <= most and least <= answer.interval.hi
    if not is_true and (name == "rate" or is_dated_truly):
        raise AssertionError(f"{name} is truly {least} to {most}: {answer}")
    return answer.timestamp_us


def await_recovery(client: Client, event: str, is_dated_truly: bool = True) -> None:
    began_s = time.monotonic()
    instants: dict[str, set[int]] = {name: set() for name in QUERIES}
    while min(map(len, instants.values())) < STEADY_BEATS:
        if time.monotonic() - began_s > RECOVERY_S:
            raise AssertionError(f"answers did not stay bounded after {event}")
        for name, seen in instants.items():
            instant_us = bounded_instant_us(client, name, is_dated_truly)
            if instant_us is None:
                seen.clear()
            else:
                seen.add(instant_us)
        time.sleep(0.3)
    took_s = time.monotonic() - began_s
    print(f"{STEADY_BEATS} beats in a row were bounded {took_s:.0f} s after {event}.", flush=True)


def run(outer: Processes) -> None:
    processes = outer.enter_context(ProcessesWithClocks(outer.folder))
    page = HTTPServer(("127.0.0.1", 0), Page)
    threading.Thread(target=page.serve_forever, daemon=True).start()
    cluster = Cluster(processes)
    config = processes.folder / "agent.toml"
    config.write_text(
        f'id = "s1"\nrelays = ["127.0.0.1:{cluster.relay_port}"]\nclock_error = "1ms"\n'
        f'[[prometheus]]\nurl = "http://127.0.0.1:{page.server_port}/"\n'
    )
    processes.start("agent", LEEWAY, "agent", "--config", config)
    for name, text in QUERIES.items():
        Client([cluster.url], timeout_s=RECOVERY_S).put_query(name, text)
    client = Client([cluster.url], timeout_s=3)
    await_recovery(client, "the start")
    for role, offset_s in OFFSETS_S:
        processes.set_offset(role, offset_s)
        # A lone coordinator's clock is the cluster's time, so its instants are as wrong as it is.
        await_recovery(client, f"the {role}'s clock went to {offset_s:+} s", role != "coordinator")
    await_recovery(client, "the last step")


if __name__ == "__main__":
    run_in_temporary_folder(run)
