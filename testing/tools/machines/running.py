"""Runs one machine's roles from before the start of a run until after its end."""

import json
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import faults
import own_agents
import shipping
from commands import Machine
from plan import Seat
from usage import note_usage

PERIOD_S = 5
AIM_S = 3
LAST_SHIPMENTS = 5
ENDING_BY_THEMSELVES = ("fleet", "clients", "meter")


class Run:
    """A run owns the processes that it starts, and ends them when it ends."""

    def __init__(self, machine: Machine, start: float) -> None:
        self._machine = machine
        self._start = start
        self._outline = machine.outline()
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._over = threading.Event()
        collector = (machine.plan.seats("judge")[0].host, shipping.PORT)
        self._shipper = shipping.Shipper(machine.parts, collector, int(self._outline["steps"]))

    def play(self, linger_s: float) -> None:
        """Blocks until so long after the last step. The clients need the servers until then."""
        with ThreadPoolExecutor(len(self._machine.plan.faults) + 2) as threads:
            try:
                self._start_roles()
                chores = [threads.submit(self._repeat, it) for it in (self._note, self._ship)]
                for line, fault in enumerate(self._machine.plan.faults):
                    chores.append(threads.submit(self._carry_out, line, fault))
                self._watch_own_queries()
                self._sleep_until(self._time_of(self._outline["steps"]) + linger_s)
                failed = [name for name in self._children if self._has_failed(name)]
            finally:
                self._over.set()
                self._stop_roles()
        if not any(self._ship() for _ in range(LAST_SHIPMENTS)):
            raise ConnectionError(f"copy {self._machine.parts} to the judge's machine yourself")
        for chore in chores:
            chore.result()
        if failed:
            raise ChildProcessError(f"{', '.join(failed)} failed: see {self._machine.logs}")

    def _start_roles(self) -> None:
        for seat in self._machine.seats:
            if seat.role != "judge":
                self._start_role(seat)
        if meter := self._machine.meter_arguments(self._start):
            self._children["meter"] = self._machine.spawn("meter", "meter", meter)

    def _start_role(self, seat: Seat) -> None:
        if seat.role.startswith("own-"):
            arguments = own_agents.arguments(seat, self._machine)
        else:
            arguments = self._machine.arguments(seat, self._start)
        self._children[seat.name] = self._machine.spawn(seat.role, seat.name, arguments)

    def _watch_own_queries(self) -> None:
        if any(seat.name == "own-coordinator-0" for seat in self._machine.seats):
            self._sleep_until(self._start)
            watch = own_agents.put_queries(self._machine)
            self._children["watch"] = self._machine.spawn("watch", "watch", watch)

    def _has_failed(self, name: str) -> bool:
        return self._children[name].poll() != (0 if name.startswith(ENDING_BY_THEMSELVES) else None)

    def _stop_roles(self) -> None:
        for child in self._children.values():
            child.terminate()
        for child in self._children.values():
            try:
                child.wait(2 * PERIOD_S)
            except subprocess.TimeoutExpired:
                child.kill()

    def _repeat(self, chore: Callable[[], object]) -> None:
        while not self._over.wait(PERIOD_S):
            chore()

    def _note(self) -> None:
        pids = {name: child.pid for name, child in self._children.items() if child.poll() is None}
        note_usage(pids, self._machine.logs / "usage.jsonl")

    def _ship(self) -> bool:
        try:
            self._shipper.ship()
        except OSError as error:
            print(f"a shipment of the record failed: {error}", file=sys.stderr)
            return False
        return True

    def _carry_out(self, line: int, fault: dict[str, Any]) -> None:
        """Does this machine's share of a fault, if it has one, and writes the fault's row."""
        begin = self._time_of(fault["step"])
        end = self._time_of(fault["step"] + fault["for_steps"])
        victims = [seat for seat in self._machine.seats if seat.name == fault.get("victim")]
        regions = fault["where"]["region"] if fault["fault"] == "cut_region" else []
        if unheard := self._machine.plan.hosts_across(regions, self._machine.host):
            row = self._cut(unheard, begin, end)
        elif victims:
            row = self._strike(victims[0], fault["fault"].startswith("pause"), begin, end)
        else:
            return
        part = self._machine.parts / f"faults-{line}-{self._machine.host}"
        part.mkdir(parents=True)
        (part / "faults.jsonl").write_text(json.dumps({"line": line, **row}) + "\n")

    def _cut(self, unheard: set[str], begin: float, end: float) -> dict[str, object]:
        self._sleep_until(begin)
        with faults.deaf_to(unheard):
            start_us = _now_us()
            self._sleep_until(end)
            return {"start_us": start_us, "end_us": _now_us()}

    def _strike(self, seat: Seat, pauses: bool, begin: float, end: float) -> dict[str, object]:
        self._sleep_until(begin - AIM_S)
        sources = faults.sources_held_by(seat, self._machine)
        self._sleep_until(begin)
        self._children[seat.name].send_signal(signal.SIGSTOP if pauses else signal.SIGKILL)
        start_us = _now_us()
        self._sleep_until(end)
        if pauses:
            self._children[seat.name].send_signal(signal.SIGCONT)
        else:
            self._children[seat.name].wait()
            self._start_role(seat)
        return {"start_us": start_us, "end_us": _now_us(), "sources": sources}

    def _time_of(self, step: float) -> float:
        return self._start + step * self._outline["step_ms"] / 1_000

    def _sleep_until(self, instant: float) -> None:
        if self._over.wait(instant - time.time()):
            raise InterruptedError("the run was ended early")


def _now_us() -> int:
    return time.time_ns() // 1_000
