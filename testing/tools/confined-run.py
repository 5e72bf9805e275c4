#!/usr/bin/env python3
"""Runs the bench, and for a while gives its relays and coordinators too little processor time.

Each gets a share of what it used just before, and is stopped whenever it is ahead of that, as by a
container's quota. Other arguments go to `leeway bench`, whose run must outlast the confinement.
"""

import argparse
import bisect
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
ROLES = {"coordinator", "relay", "relays"}
PERIOD_S = 0.01
LIFETIME_US = 3_000_000
LOOK_EVERY_US = 100_000
USABLE_AGAIN = 0.95


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--after", type=float, default=100, help="seconds from the launch")
    parser.add_argument("--confined", type=float, default=19.8, help="seconds, in whole beats")
    parser.add_argument("--share", type=float, default=0.5)
    options, others = parser.parse_known_args()
    with subprocess.Popen([ROOT / "leeway", "bench", "--record", options.record, *others]) as bench:
        time.sleep(options.after - options.confined)
        calm_us = now_us()
        needs = measure_needs(servers_of(bench.pid), options.confined)
        start_us = now_us()
        confine({pid: options.share * need for pid, need in needs.items()}, options.confined)
        end_us = now_us()
    print(f"confined to {options.share * sum(needs.values()):.2f} cores")
    for figure in ("coordinator_reports", "coordinator_bytes", "source_messages"):
        calm = total(options.record, figure, calm_us, start_us)
        during = total(options.record, figure, start_us, end_us)
        after = total(options.record, figure, end_us, 2 * end_us - start_us)
        print(f"{figure}: {during / calm:.2f} times the calm, and {after / calm:.2f} afterwards")
    print(f"usable again after {seconds_until_usable(options.record, end_us):.1f} s")
    return bench.returncode


def now_us() -> int:
    return time.time_ns() // 1_000


def servers_of(bench: int) -> list[int]:
    lists = Path(f"/proc/{bench}/task").glob("*/children")
    children = [int(pid) for each in lists for pid in each.read_text().split()]
    return [
        pid for pid in children if ROLES & set(Path(f"/proc/{pid}/cmdline").read_text().split("\0"))
    ]


def processor_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = int(fields[11]), int(fields[12])
    return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")


def measure_needs(pids: list[int], seconds: float) -> dict[int, float]:
    """Returns the cores that each process uses over the coming seconds."""
    before = {pid: processor_s(pid) for pid in pids}
    time.sleep(seconds)
    return {pid: (processor_s(pid) - before[pid]) / seconds for pid in pids}


def confine(cores: dict[int, float], seconds: float) -> None:
    before = {pid: processor_s(pid) for pid in cores}
    start = time.monotonic()
    try:
        while (elapsed := time.monotonic() - start) < seconds:
            for pid, allowed in cores.items():
                is_ahead = processor_s(pid) - before[pid] > allowed * elapsed
                os.kill(pid, signal.SIGSTOP if is_ahead else signal.SIGCONT)
            time.sleep(PERIOD_S)
    finally:
        for pid in cores:
            os.kill(pid, signal.SIGCONT)


def rows(file: Path) -> list[dict]:
    return [json.loads(line) for line in file.read_text().splitlines()]


def total(record: Path, figure: str, from_us: int, until_us: int) -> int:
    traffic = rows(record / "traffic.jsonl")
    times = [row["at_us"] for row in traffic]
    first, last = (traffic[bisect.bisect(times, at_us) - 1] for at_us in (from_us, until_us))
    return last[figure] - first[figure]


def seconds_until_usable(record: Path, from_us: int) -> float:
    """Returns how long it was until nearly every watcher had a usable answer, and kept one."""
    answers = sorted(rows(record / "answers.jsonl"), key=lambda row: -row["received_us"])
    end_us = json.loads((record / "run.json").read_text())["end_us"]
    standing = {row["id"] for row in rows(record / "catalog.jsonl")}
    usable_until: dict[tuple[int, str], int] = {}
    settled_us = from_us
    for at_us in range(from_us, end_us, LOOK_EVERY_US):
        while answers and answers[-1]["received_us"] <= at_us:
            answer = answers.pop()
            headcount = answer.get("details", answer).get("headcount", {})
            is_usable = answer["status"] == "bounded" or headcount.get("act_on")
            if answer["query"] in standing:
                watcher = answer["client"], answer["query"]
                usable_until[watcher] = answer["timestamp_us"] + LIFETIME_US if is_usable else 0
        if sum(at_us < until for until in usable_until.values()) < USABLE_AGAIN * len(usable_until):
            settled_us = at_us + LOOK_EVERY_US
    return (settled_us - from_us) / 1e6


if __name__ == "__main__":
    sys.exit(main())
