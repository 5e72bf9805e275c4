"""Runs one machine's roles from before the start of a run until after its end."""

import json
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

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
                    for seat in self._machine.seats:
                        if seat.name == fault.get("victim"):
                            chores.append(threads.submit(self._strike, line, fault, seat))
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
        arguments = self._machine.arguments(seat, self._start)
        self._children[seat.name] = self._machine.spawn(seat.role, seat.name, arguments)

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

    def _strike(self, line: int, fault: dict[str, Any], seat: Seat) -> None:
        """Kills or pauses a process for the fault's time, and writes the fault's row."""
        self._sleep_until(self._time_of(fault["step"]) - AIM_S)
        sources = self._sources_held_by(seat)
        self._sleep_until(self._time_of(fault["step"]))
        pauses = fault["fault"].startswith("pause")
        self._children[seat.name].send_signal(signal.SIGSTOP if pauses else signal.SIGKILL)
        start_us = time.time_ns() // 1_000
        self._sleep_until(self._time_of(fault["step"] + fault["for_steps"]))
        if pauses:
            self._children[seat.name].send_signal(signal.SIGCONT)
        else:
            self._children[seat.name].wait()
            self._start_role(seat)
        row = dict(line=line, start_us=start_us, end_us=time.time_ns() // 1_000, sources=sources)
        part = self._machine.parts / f"faults-{line}"
        part.mkdir(parents=True)
        (part / "faults.jsonl").write_text(json.dumps(row) + "\n", encoding="utf-8")

    def _sources_held_by(self, seat: Seat) -> list[int]:
        with (self._machine.work / "zones.jsonl").open(encoding="utf-8") as lines:
            zones = [json.loads(line) for line in lines]
        if seat.role == "relays":
            zones = [zone for zone in zones if seat.index in zone["relays"]]
        elif seat.role == "coordinator":
            try:
                owned = self._zones_owned_by(seat)
                zones = [zone for zone in zones if zone["name"] in owned]
            except OSError as error:
                print(f"{seat.name} gave no status, so every zone counts: {error}", file=sys.stderr)
        return [source for zone in zones for source in zone["sources"]]

    def _zones_owned_by(self, seat: Seat) -> set[str]:
        keys = self._machine.keys
        token = (keys / "admin.token").read_text(encoding="utf-8").strip()
        request = urllib.request.Request(
            f"https://{seat.address}/v1/status", headers={"Authorization": f"Bearer {token}"}
        )
        trust = ssl.create_default_context(cafile=keys / "ca.pem")
        with urllib.request.urlopen(request, timeout=AIM_S - 1, context=trust) as reply:
            zones = json.load(reply)["zones"]
        return {zone["name"] for zone in zones if zone.get("owner") == seat.name}

    def _time_of(self, step: float) -> float:
        return self._start + step * self._outline["step_ms"] / 1_000

    def _sleep_until(self, instant: float) -> None:
        if self._over.wait(instant - time.time()):
            raise InterruptedError("the run was ended early")
