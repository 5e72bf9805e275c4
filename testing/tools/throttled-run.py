#!/usr/bin/env python3
"""Runs the bench, and gives its coordinators one share of the processor after another.

A coordinator is stopped for the rest of every 20 ms, as by a container's quota. Other arguments go
to `leeway bench`, which judges every answer. For each share this prints how many queries had a
usable answer, by what their clients held at every tenth of a second.
"""

import argparse
import collections
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
PERIOD_S = 0.02
LIFETIME_US = 3_000_000
LOOK_EVERY_US = 100_000
NEARLY_ALL = 0.99


class Phase(NamedTuple):
    share: float
    from_us: int
    until_us: int


class Look(NamedTuple):
    """The shares of all queries, and of the alerts, that had a usable answer at one moment."""

    at_us: int
    of_all: float
    of_alerts: float


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--leeway", type=Path, default=ROOT / "leeway")
    parser.add_argument("--after", type=float, default=100, help="seconds from the first step")
    parser.add_argument("--phases", default="1:36,0.33:36,1:36", help="share:seconds, ...")
    options, others = parser.parse_known_args()
    command = [options.leeway, "bench", "--record", options.record, *others]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as bench:
        has_begun = threading.Event()
        reader = threading.Thread(target=echo, args=(bench, has_begun))
        reader.start()
        has_begun.wait()
        time.sleep(options.after)
        phases = [
            throttle(bench.pid, *map(float, phase.split(":")))
            for phase in options.phases.split(",")
        ]
        reader.join()
    report(options.record, phases)
    return bench.returncode


def echo(bench: subprocess.Popen[bytes], has_begun: threading.Event) -> None:
    for line in bench.stdout or []:
        print(line.decode(), end="", flush=True)
        if re.match(rb" *\d+ s of ", line):
            has_begun.set()
    has_begun.set()


def coordinators_of(bench: int) -> list[int]:
    found = []
    try:
        for children in Path(f"/proc/{bench}/task").glob("*/children"):
            for pid in children.read_text().split():
                if "coordinator" in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                    found.append(int(pid))
    except OSError:
        pass
    return found


def signal_all(pids: list[int], sign: signal.Signals) -> None:
    for pid in pids:
        try:
            os.kill(pid, sign)
        except ProcessLookupError:
            pass


def throttle(bench: int, share: float, seconds: float) -> Phase:
    """Throttles the coordinators that are running now. One that starts later has all it wants."""
    pids = coordinators_of(bench)
    from_us = time.time_ns() // 1_000
    end = time.monotonic() + seconds
    try:
        while time.monotonic() < end:
            if share < 1:
                signal_all(pids, signal.SIGSTOP)
                time.sleep(PERIOD_S * (1 - share))
                signal_all(pids, signal.SIGCONT)
            time.sleep(PERIOD_S * share)
    finally:
        signal_all(pids, signal.SIGCONT)
    return Phase(share, from_us, time.time_ns() // 1_000)


def looks_at(record: Path, from_us: int, until_us: int) -> list[Look]:
    """Follows the queries that had a usable answer in the ten seconds before the first look."""
    answers = []
    alerts = set()
    with open(record / "answers.jsonl") as lines:
        for row in map(json.loads, lines):
            if from_us - 10_000_000 < row["received_us"] <= until_us:
                details = row.get("details", row)
                if "alert" in details:
                    alerts.add(row["query"])
                    is_usable = details["alert"] != "unknown"
                else:
                    acts_on = details.get("headcount", {}).get("act_on")
                    is_usable = row["status"] == "bounded" or acts_on
                expires_us = row["timestamp_us"] + LIFETIME_US if is_usable else 0
                answers.append((row["received_us"], row["query"], expires_us))
    standing = {json.loads(line)["id"] for line in open(record / "catalog.jsonl")}
    usable_until = {
        query: 0 for at_us, query, ends in answers if at_us < from_us and ends and query in standing
    }
    alerts &= usable_until.keys()
    waiting = collections.deque(sorted(answers))
    looks = []
    for at_us in range(from_us, until_us, LOOK_EVERY_US):
        while waiting and waiting[0][0] <= at_us:
            _, query, expires_us = waiting.popleft()
            if query in usable_until:
                usable_until[query] = expires_us
        usable = {query for query, expires_us in usable_until.items() if at_us < expires_us}
        of_alerts = len(usable & alerts) / max(1, len(alerts))
        looks.append(Look(at_us, len(usable) / max(1, len(usable_until)), of_alerts))
    print(f"\n{len(usable_until)} queries, of which {len(alerts)} are alerts")
    return looks


def report(record: Path, phases: list[Phase]) -> None:
    looks = looks_at(record, phases[0].from_us, phases[-1].until_us)
    print("share  usable: second half  its alerts  whole  its alerts  first 99% for a beat")
    for phase in phases:
        whole = [look for look in looks if phase.from_us <= look.at_us < phase.until_us]
        means = [
            sum(look[column] for look in some) / len(some)
            for some in (whole[len(whole) // 2 :], whole)
            for column in (1, 2)
        ]
        print(f"{phase.share:5.2f}", *(f"{mean:12.1%}" for mean in means), recovery_in(whole))
    for fault in map(json.loads, open(record / "faults.jsonl")):
        after = [look for look in looks if look.at_us >= fault["start_us"] + LIFETIME_US]
        print(f"3 s after the fault of line {fault['line']}:", recovery_in(after))
    logs = (record / "logs").glob("c[0-9]*.log")
    print("evictions logged:", sum(log.read_text().count(" evicted ") for log in logs))


def recovery_in(looks: list[Look]) -> str:
    """Says when nearly all were first usable for a whole beat."""
    beat = 1_800_000 // LOOK_EVERY_US
    for first in range(len(looks) - beat):
        if all(look.of_all >= NEARLY_ALL for look in looks[first : first + beat]):
            return f"after {first * LOOK_EVERY_US / 1e6:.1f} s"
    return "never"


if __name__ == "__main__":
    sys.exit(main())
