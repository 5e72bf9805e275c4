#!/usr/bin/env python3
"""Runs one reference workload on real processes, and prints the referee's figures in a few lines.

It needs the reference generator and the referee, which are kept beside the checkout in ../shared.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SHARED = ROOT.parent / "shared"
PROFILES = ["white_noise", "spikes", "near_zero", "lockstep"]
FIGURES = [
    "offences_total", "operations_unacked", "bounded_share", "bounded_share_calm", "age_p50_s", "age_p99_s",
    "coordinator_reports_percent", "coordinator_messages_percent", "source_messages_percent", "apply_lag_max_s",
]
WHILE_MISSING = [
    "large_sums_in_bound_share", "in_bound_share", "usable_share", "bounded_share_unaffected", "missing_without_cause",
]
OF_A_FAULT = ["flagged_s", "recovered_s", "settled_s", "bounded_share_dependent", "bounded_share_independent"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="a workload of make.py, or one of the profiles " + ", ".join(PROFILES))
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--sources", type=int, default=60_000)
    parser.add_argument("--seconds", type=int, help="default: the workload's usual length")
    parser.add_argument("--warmup", type=int, default=160, help="lengthen the 40 s of warm-up to this, and the run with it")
    parser.add_argument("--far", action="store_true", help="over planet's network")
    parser.add_argument("--worst-loss", type=float, metavar="PERCENT", help="the loss on planet's 1%% links")
    parser.add_argument("--cut-leader", action="store_true", help="have the catalog's leader in the region that is cut")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keep the workload and the record here")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="leeway-reference-") as scratch:
        folder = options.keep or Path(scratch)
        workload, record = folder / "workload", folder / "record"
        generate(options, workload)
        bench = output_of(ROOT / "leeway", "bench", "--workload", workload, "--record", record, "--warmup", options.warmup)
        workload = record / "workload"
        print(options.name, "seed", options.seed, "bench exit", bench.returncode)
        print("".join(bench.stdout.partition("Roles")[1:]))
        print(*(line for line in bench.stderr.splitlines() if "the catalog's leader was in" in line or "lone relays" in line))
        judged = output_of(sys.executable, "-B", SHARED / "referee/referee.py", workload, record, "--json")
        if not judged.stdout:
            sys.exit(bench.stderr[-1000:] + judged.stderr[-500:])
        report(options.name, json.loads(judged.stdout), workload, record)
        return bench.returncode or judged.returncode


def generate(options, workload):
    size = ["--sources", options.sources, "--seed", options.seed]
    size += ["--seconds", options.seconds] if options.seconds else []
    if options.name in PROFILES:
        made = output_of(ROOT / "leeway", "bench", "generate", workload, "--profile", options.name, *size,
                         "--warmup", options.warmup)
    else:
        made = output_of(sys.executable, "-B", SHARED / "workloads/make.py", options.name, workload, *size)
    if made.returncode:
        sys.exit(made.stderr)
    if options.far or options.worst_loss:
        (workload / "network.json").write_text(json.dumps(planet_network(options.worst_loss or 1)))
    if options.cut_leader:
        number_the_cut_member_last(workload)


def number_the_cut_member_last(workload):
    """Members with equal histories elect the last of them. The bench says which one led at the cut."""
    faults = map(json.loads, (workload / "faults.jsonl").read_text().splitlines())
    cut = {region for fault in faults if fault["fault"] == "cut_region" for region in fault["where"]["region"]}
    network = json.loads((workload / "network.json").read_text())
    network["catalog"].sort(key=lambda region: region in cut)
    (workload / "network.json").write_text(json.dumps(network))


def planet_network(worst_loss):
    sys.dont_write_bytecode = True
    sys.path.append(str(SHARED / "workloads"))
    from make import make_planet

    network, _ = make_planet(0)
    for link in network["links"]:
        if link["loss_percent"] == 1:
            link["loss_percent"] = worst_loss
    return network


def report(name, figures, workload, record):
    show(figures, FIGURES)
    if figures["offences_total"]:
        print({kind: count for kind, count in figures["offences"].items() if count})
    if name in ("weathered", "restless"):
        show(figures, WHILE_MISSING)
    elif figures["faults"]:
        print(*OF_A_FAULT)
        for fault in figures["faults"]:
            print(fault["fault"], *(brief(fault[figure]) for figure in OF_A_FAULT))
        print("seconds with under 98% of answers bounded:", *poor_seconds(workload, record))
    show_all(SHARED / "referee/tracking.py", workload, record)
    if name in ("kestrel", "noisy"):
        show_all(SHARED / "referee/spikes.py", workload, record)
    if name == "storm":
        show_all(ROOT / "testing/tools/surge.py", workload, record)
        show_worst_second(figures, next(fault for fault in figures["faults"] if fault["fault"] == "surge"))


def show_all(script, workload, record):
    figures = json.loads(output_of(sys.executable, "-B", script, workload, record).stdout)
    show(figures, figures)


def show_worst_second(figures, fault):
    print(*(f"surge_worst_second_{counter}_percent="
            + brief(100 * fault[f"peak_{counter}_per_s"] / figures["baseline_messages_per_s"])
            for counter in ("source_messages", "coordinator_messages")))


def poor_seconds(workload, record):
    outline = json.loads((workload / "workload.json").read_text())
    warmup_s = outline["warmup_steps"] * outline["step_ms"] / 1000
    start_us = json.loads((record / "run.json").read_text())["start_us"]
    received, bounded = Counter(), Counter()
    with open(record / "answers.jsonl") as lines:
        for answer in map(json.loads, lines):
            second = (answer["received_us"] - start_us) // 1_000_000
            received[second] += 1
            bounded[second] += answer["status"] == "bounded"
    return [f"{second}:{count - bounded[second]}" for second, count in sorted(received.items())
            if second >= warmup_s and count > 500 and bounded[second] < 0.98 * count]


def show(figures, names):
    print(*(f"{name}={brief(figures[name])}" for name in names))


def brief(value):
    return "-" if value is None else f"{value:.4g}"


def output_of(*command):
    return subprocess.run([str(word) for word in command], capture_output=True, text=True)


if __name__ == "__main__":
    sys.exit(main())
