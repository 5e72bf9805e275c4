"""Runs the bench on several machines, each of which starts its own roles from one plan.

docs/internals/bench.md describes the plan and the order of the commands.
"""

import argparse
import json
import signal
import socket
import sys
import threading
import time
from pathlib import Path

import own_agents
import own_answers
import shipping
from commands import Machine
from plan import Plan
from running import Run

# A machine that plays no servers needs the workload, but none of its values.
NEXT_TO_NO_VALUES = "0/999999"
LAST_SHIPMENTS_S = 15


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda number, frame: sys.exit(1))
    try:
        plan = Plan(options.plan)
        folders = (options.leeway, options.keys, options.work, options.logs)
        machine = Machine(plan, options.host, *(path.absolute() for path in folders))
        machine.logs.mkdir(parents=True, exist_ok=True)
        gathered = (options.gathered or machine.work / "gathered").absolute()
        match options.command:
            case "keys":
                make_keys(machine)
            case "prepare":
                prepare(machine)
            case "run":
                run(machine, options.start, options.linger, gathered)
            case "judge":
                judge(machine, gathered)
            case "check-own":
                own_answers.check(machine.logs / "watch.log", len(plan.seats("own-agent")))
    except (OSError, ValueError) as error:
        print(f"machines: {error}", file=sys.stderr)
        return 1
    return 0


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="machines", description=__doc__)
    parser.add_argument("command", choices=["keys", "prepare", "run", "judge", "check-own"])
    parser.add_argument("plan", type=Path)
    parser.add_argument("--host", default=socket.gethostname(), help="its name in the plan")
    parser.add_argument("--leeway", type=Path, default=Path("leeway"), help="the launcher")
    parser.add_argument("--keys", type=Path, default=Path("keys"))
    parser.add_argument("--work", type=Path, default=Path("work"), help="new for each run")
    parser.add_argument("--logs", type=Path, default=Path("logs"))
    parser.add_argument("--gathered", type=Path, help="where the judge's machine collects parts")
    parser.add_argument("--start", type=float, help="the Unix time of the first step")
    parser.add_argument("--linger", type=float, default=15, help="seconds after the last step")
    options = parser.parse_args()
    if options.command == "run" and options.start is None:
        parser.error("run needs --start")
    return options


def make_keys(machine: Machine) -> None:
    plan = machine.plan
    certified = ("catalog", "coordinator", "own-catalog", "own-coordinator")
    hosts = {seat.host for role in certified for seat in plan.seats(role)}
    machine.bench("generate", machine.workload, *plan.recipe, "--shard", NEXT_TO_NO_VALUES)
    machine.bench(
        *("keys", machine.keys, "--workload", machine.workload),
        *("--hosts", ",".join(sorted(hosts)), *plan.words("options", "zones")),
    )
    own_agents.make_keys(machine)


def prepare(machine: Machine) -> None:
    """Writes the workload, with the values that this machine needs and the plan's faults."""
    plan = machine.plan
    shards = [plan.shard(seat) for seat in machine.seats if seat.role == "fleet"]
    if len(shards) > 1 or is_judge(machine):
        shards = ["0/1"]
    shard = shards[0] if shards else NEXT_TO_NO_VALUES
    machine.bench("generate", machine.workload, *plan.recipe, "--shard", shard)
    file = machine.workload / "faults.jsonl"
    planned = "".join(json.dumps(fault) + "\n" for fault in plan.faults)
    file.write_text(planned + file.read_text(encoding="utf-8"), encoding="utf-8")
    if plan.has_regions:
        place_clients(machine)
    if {fault.get("victim") for fault in plan.faults} & {seat.name for seat in machine.seats}:
        zones = machine.work / "zones.jsonl"
        machine.bench("layout", zones, "--workload", machine.workload, *machine.layout())


def place_clients(machine: Machine) -> None:
    """Writes the clients' regions into the workload, where the judge finds their side of a cut.

    A host that has no region is spared by every cut, so it is given one that is never cut off.
    """
    plan = machine.plan
    cuts = [fault["where"]["region"] for fault in plan.faults if fault["fault"] == "cut_region"]
    spared = {seat.region for seat in plan.seats("fleet")}.difference(*cuts)
    if not spared and not all(seat.region for seat in plan.seats("clients")):
        raise ValueError("every region is cut off, so each host of clients needs a region")
    regions = [seat.region or min(spared) for seat in plan.seats("clients")]
    file = machine.workload / "network.json"
    network = json.loads(file.read_text(encoding="utf-8"))
    file.write_text(json.dumps({**network, "clients": regions}), encoding="utf-8")


def run(machine: Machine, start: float, linger_s: float, gathered: Path) -> None:
    if machine.parts.exists() or (is_judge(machine) and gathered.exists()):
        raise ValueError("an earlier run's parts are in the way: prepare a new --work")
    if not is_judge(machine):
        Run(machine, start).play(linger_s)
        return
    with shipping.Collector((machine.host, shipping.PORT), gathered) as collector:
        threading.Thread(target=collector.serve_forever, daemon=True).start()
        Run(machine, start).play(linger_s)
        time.sleep(min(linger_s, LAST_SHIPMENTS_S))


def judge(machine: Machine, gathered: Path) -> None:
    parts = ["--parts", gathered, "--remove-parts"] if any(gathered.glob("*")) else []
    record = machine.work / "record"
    try:
        machine.bench("judge", "--workload", machine.workload, "--record", record, *parts)
    finally:
        print((machine.logs / "judge.log").read_text(encoding="utf-8"))


def is_judge(machine: Machine) -> bool:
    return machine.plan.seats("judge")[0].host == machine.host


if __name__ == "__main__":
    sys.exit(main())
