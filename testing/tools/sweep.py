#!/usr/bin/env python3
"""Replays a built-in fleet across noise, bound and clock error, and draws the charts in docs/plots.

    testing/tools/sweep.py [PARALLEL_RUNS]

Each chart's points are kept beside it as CSV. A run with any offence stops the sweep.
"""
import csv
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FLEET = ["--sources", "12000", "--seconds", "90", "--seed", "5"]
ALLOCATORS = ["priced", "equal"]
# file name -> (title, x axis, the option that varies, its unit, its values)
SWEEPS = {
    "noise": ("Cost against noise", "noise (times everyday)", "--noise", "", [0.25, 0.5, 1, 3, 10]),
    "bound": ("Cost against the bound", "bounds (times everyday)", "--bound-scale", "", [0.1, 0.3, 1, 3, 10]),
    "clock": ("Cost against clock error", "declared clock error (ms)", "--clock-error", "ms", [0.1, 1, 10, 50]),
}


def leeway(*arguments):
    return subprocess.run([ROOT / "leeway", *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def measure(option, value, allocator):
    """The figures of one replay. Clock error belongs to the cluster, and the other options to the workload."""
    for_workload, for_cluster = ([], [option, value]) if option == "--clock-error" else ([option, value], [])
    with tempfile.TemporaryDirectory() as folder:
        workload = f"{folder}/workload"
        leeway("bench", "generate", workload, *FLEET, *for_workload)
        replay = leeway("replay", "--workload", workload, "--allocator", allocator, "--json", *for_cluster)
    verdict = json.loads(replay)["verdict"]
    if verdict["offences"]:
        sys.exit(f"offences with {option} {value} and {allocator}: {verdict['offences']}")
    return verdict["figures"]


def chart(name, title, header, rows):
    points = ROOT / "docs" / "plots" / f"{name}.csv"
    points.parent.mkdir(exist_ok=True)
    with open(points, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])
    plot = [sys.executable, Path(__file__).with_name("plot.py"), "--log-x", "--title", title]
    subprocess.run([*plot, points, points.with_suffix(".svg")], check=True)


def main(parallel_runs):
    leeway("--version")  # builds once, before the runs race to
    with ThreadPoolExecutor(parallel_runs) as pool:
        for name, (title, x_axis, option, unit, values) in SWEEPS.items():
            runs = {(value, allocator): pool.submit(measure, option, f"{value}{unit}", allocator)
                    for allocator in ALLOCATORS for value in values}
            figures = {key: run.result() for key, run in runs.items()}
            chart(name, title, [x_axis, "allocator", "coordinator_reports (% of streaming)"],
                  [[*key, round(run["traffic"]["coordinator_reports_percent"], 2)] for key, run in figures.items()])
            if option == "--clock-error":
                chart("clock-bounded", "Bounded share against clock error", [x_axis, "allocator", "bounded (%)"],
                      [[*key, round(100 * run["bounded_share"], 2)] for key, run in figures.items()])


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 2)
