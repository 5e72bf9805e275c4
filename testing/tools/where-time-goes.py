#!/usr/bin/env python3
"""Runs the bench under the flight recorder, and prints when each phase of a beat ends, and why.

    testing/tools/where-time-goes.py run FOLDER --series --living --sources 60000 --queries 5000
    testing/tools/where-time-goes.py report FOLDER

It needs Linux. A phase has ended on a thread when the recorder last saw it there in that beat, so
each time is up to a few samples of 10 ms early.
"""

import argparse
import json
import os
import re
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

TOOLS = Path(__file__).resolve().parent
BEAT_MS = 1800
TICKS_PER_S = os.sysconf("SC_CLK_TCK")

# Each phase has the role that does it, and a frame that shows it.
PHASES = [
    ("agents send their reports", "fleet", r"\.Source\.report\("),
    ("relays send their digests", "relays", r"\.InstantDigests\."),
    ("coordinators apply the digests", "c", r"\.RelaySession\.apply\("),
    ("coordinators make their partials", "c", r"\.LocalAggregator\."),
    ("coordinators answer", "c", r"\.QueryEvaluator\."),
    ("coordinators plan the next beat", "c", r"\.Planner\."),
]
WORKING_THREADS = re.compile(r"agents-|relays-\d|coordinator-\d|evaluator|worker-\d")


@dataclass(frozen=True)
class Sample:
    thread: str
    at_ms: int
    stack: str


@dataclass(frozen=True)
class Span:
    start_ms: int
    end_ms: int

    def holds(self, at_ms: float) -> bool:
        return self.start_ms <= at_ms < self.end_ms


def stat_of(task: Path) -> tuple[str, list[str]]:
    """Returns a task's name, and the fields of its status that follow the name."""
    name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(")")
    return name, fields.split()


def thread_rows(parent: int) -> Iterator[dict[str, object]]:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if int(stat_of(process)[1][1]) != parent:
                continue
            name = re.search(r"([\w-]+)\.jvm\0", (process / "cmdline").read_text())
            for task in (process / "task").iterdir() if name else []:
                thread, fields = stat_of(task)
                queued_ns = int((task / "schedstat").read_text().split()[1])
                user_s, kernel_s = (int(ticks) / TICKS_PER_S for ticks in fields[11:13])
                yield {
                    "at_ms": time.time() * 1000,
                    "pid": process.name,
                    "process": name and name[1],
                    "thread": f"{thread} {task.name}",
                    "seconds": [user_s, kernel_s, queued_ns / 1e9],
                }
        except (FileNotFoundError, ProcessLookupError):
            continue


def run(folder: Path, options: list[str]) -> None:
    recordings = folder / "recordings"
    recordings.mkdir(parents=True)
    java_options = [
        # A process that is killed leaves its recording in the repository.
        f"-XX:FlightRecorderOptions=stackdepth=96,repository={recordings}",
        f"-XX:StartFlightRecording=settings={TOOLS / 'samples.jfc'},filename={recordings}",
        "-Xlog:jfr+startup=off",
    ]
    command = [str(TOOLS.parents[1] / "leeway"), "bench", "--record", str(folder / "record")]
    bench = subprocess.Popen(command + options + [f"--java-option={it}" for it in java_options])
    with open(folder / "threads.jsonl", "w") as out:
        while bench.poll() is None:
            out.writelines(json.dumps(row) + "\n" for row in thread_rows(bench.pid))
            time.sleep(5)


def samples_of(folder: Path, pid: str, span: Span) -> Iterator[Sample]:
    recordings = folder / "recordings"
    files = [*recordings.glob(f"*_{pid}/*.jfr"), *recordings.glob(f"*-pid-{pid}-*.jfr")]
    for file in files:
        command = ["jfr", "print", "--events", "ExecutionSample", "--stack-depth", "96", str(file)]
        in_utc = {**os.environ, "TZ": "UTC"}
        text = subprocess.run(command, capture_output=True, text=True, env=in_utc).stdout
        text = re.sub(r"^    (\S+\()", r".\1", text, flags=re.MULTILINE)
        for event in re.finditer(r'(\d\d):(\d\d):([\d.]+)\n.*?"(.*?)"(.*?)\n}', text, re.DOTALL):
            of_day_ms = round((int(event[1]) * 3600 + int(event[2]) * 60 + float(event[3])) * 1000)
            at_ms = span.start_ms + (of_day_ms - span.start_ms) % 86_400_000
            if span.holds(at_ms):
                yield Sample(event[4], at_ms, event[5])


def measured_span(record: Path) -> Span:
    outline = json.loads((record / "workload/workload.json").read_text())
    times = json.loads((record / "run.json").read_text())
    warm_ms = times["start_us"] // 1000 + int(outline["warmup_steps"] * outline["step_ms"])
    end_ms = times["end_us"] // 1000
    return Span(warm_ms - warm_ms % -BEAT_MS, end_ms - end_ms % BEAT_MS)


def first_usable_ages_ms(record: Path, span: Span) -> list[float]:
    ages: dict[tuple[str, int], float] = {}
    for line in open(record / "answers.jsonl"):
        answer = json.loads(line)
        instant_us = answer.get("timestamp_us") or 0
        is_usable = answer["status"] == "bounded" or '"act_on":true' in line
        if is_usable and span.holds(instant_us / 1000):
            age_ms = (answer["received_us"] - instant_us) / 1000
            ages.setdefault((answer["query"], instant_us), age_ms)
    return list(ages.values())


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))] if values else 0


def print_row(*cells: object) -> None:
    print("|", " | ".join(f"{it:.0f}" if isinstance(it, float) else str(it) for it in cells), "|")


def print_header(*cells: str) -> None:
    print()
    print_row(*cells)
    print_row(*["---"] * len(cells))


def role_of(process: str) -> str:
    return process.rstrip("-0123456789")


def print_phases(samples: dict[str, list[Sample]], ages_ms: list[float]) -> dict[str, float]:
    """Returns, for each role, when nine in ten of its threads had done what answers wait for."""
    print_header("ms after the beat", "half", "90%", "last", "tail")
    done_ms: dict[str, float] = {}
    rows = []
    for phase, role, frame in PHASES:
        ends: dict[tuple[str, str, int], float] = defaultdict(float)
        for process in filter(lambda it: role_of(it) == role, samples):
            for sample in filter(lambda it: re.search(frame, it.stack), samples[process]):
                beat, offset_ms = divmod(sample.at_ms, BEAT_MS)
                key = (process, sample.thread, beat)
                ends[key] = max(ends[key], float(offset_ms))
        rows.append((phase, list(ends.values())))
        if "plan" not in phase:
            done_ms[role] = quantile(list(ends.values()), 0.9)
    for phase, times in [*rows, ("clients have usable answers", ages_ms)]:
        half, most, last = (quantile(times, share) for share in (0.5, 0.9, 1))
        print_row(phase, half, most, last, last - most)
    print(f"\nThe slowest 1% of usable answers took over {quantile(ages_ms, 0.99):.0f} ms.")
    return done_ms


def print_threads(rows: list[dict], samples: dict[str, list[Sample]], done_ms: dict) -> None:
    """Spreads the kernel's totals for each thread over the beat as the recorder's samples are."""
    by_thread = defaultdict(list)
    for row in rows:
        if role_of(row["process"]) in done_ms and WORKING_THREADS.match(row["thread"]):
            by_thread[row["process"], row["thread"]].append(row)
    kinds = defaultdict(list)
    for (process, thread), own in by_thread.items():
        beats = (own[-1]["at_ms"] - own[0]["at_ms"]) / BEAT_MS
        if beats > 0:
            spent = zip(own[-1]["seconds"], own[0]["seconds"])
            key = role_of(process), re.split(r"[-\d ]", thread)[0]
            kinds[key].append([(last - first) * 1000 / beats for last, first in spent])
    shares = ["computing", "in the kernel", "waiting for a core", "idle or collecting"]
    print_header("threads", "count", "busy ms a beat", "the busiest", "% until ms", *shares)
    for (role, kind), threads in kinds.items():
        offsets = [
            sample.at_ms % BEAT_MS
            for process in samples
            for sample in samples[process]
            if role_of(process) == role and sample.thread.startswith(kind)
        ]
        early = sum(offset <= done_ms[role] for offset in offsets) / max(1, len(offsets))
        means = [sum(column) / len(threads) for column in zip(*threads)]
        percents = [100 * mean * early / max(1, done_ms[role]) for mean in means]
        busiest = max(user + kernel for user, kernel, _ in threads)
        idle = max(0.0, 100 - sum(percents))
        print_row(kind, len(threads), sum(means[:2]), busiest, done_ms[role], *percents, idle)


def report(folder: Path) -> None:
    span = measured_span(folder / "record")
    all_rows = map(json.loads, (folder / "threads.jsonl").read_text().splitlines())
    rows = [row for row in all_rows if span.holds(row["at_ms"])]
    roles = {role for _, role, _ in PHASES}
    pids = {row["process"]: row["pid"] for row in rows if role_of(row["process"]) in roles}
    samples = {process: list(samples_of(folder, pid, span)) for process, pid in pids.items()}
    done_ms = print_phases(samples, first_usable_ages_ms(folder / "record", span))
    print_threads(rows, samples, done_ms)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("verb", choices=["run", "report"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("options", nargs=argparse.REMAINDER, help="of 'leeway bench'")
    arguments = parser.parse_args()
    if arguments.verb == "run":
        run(arguments.folder.resolve(), arguments.options)
    report(arguments.folder)


if __name__ == "__main__":
    main()
