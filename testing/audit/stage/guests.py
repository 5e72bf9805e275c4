"""Clusters with guests: real agents and programs beside the usual servers, whose values are known.

A guest's rack is its name. It has none of the usual gauges, so it may cost their queries nothing
unless it has inputs and is missing.
"""

import itertools
import struct
import subprocess
import time
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from . import workload
from .clients import RANDOM_IDS, read, watch_machine, watch_one, write
from .cluster import ALL_RELAYS, MEMBERS, RELAY_PORT, RELAYS, DaemonCluster, wait_until
from .daemons import await_pages, watch_pages
from .drills import BEAT_S, RECOVERY_S, Drill
from .journal import now_us

STEADY_IDS = [*RANDOM_IDS[:42], "roomy-sum"]
_CANARY = "z1-0"


def steady_queries(dice):
    queries = {id: workload.random_query(dice) for id in STEADY_IDS}
    alert = {"kind": "max", "metric": "temperature", "alert_above": 97}
    alert |= {"where": [["id", "=", _CANARY]], "within": 1, "relative": False}
    return queries | {"roomy-sum": workload.FIXED_QUERIES["roomy-sum"], "PageCanary": alert}


def cast_for(coordinators, guests_ids):
    watch = partial(watch_one, ids=[*STEADY_IDS, *guests_ids])
    cast = [(watch, f"watcher-{c}", "read") for c in coordinators]
    cast += [(read, f"lister-{c}", "read") for c in coordinators]
    cast += [(write, name, "write") for name in ("writer0", "writer1")]
    return cast + [(watch_pages, "pager", "read"), (watch_machine, "machine", "read")]


class GuestCluster(DaemonCluster):
    """A guest's id is its zone and its name. It runs on its zone's host unless it has its own."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._own_hosts = set()

    def start_guest_daemon(self, id, inputs):
        self.start_daemon(id, {"site": id[:2], "rack": id[3:]}, inputs)

    def start_guest(self, id, program, *words):
        """One of the programs that read their arguments with Guest.java."""
        relays = [self.network.address[relay] for relay in RELAYS[id[:2]]]
        self.start_program(id, program, id, self._make_key(id), RELAY_PORT, *relays, *words)

    def start_program(self, id, *words):
        self._agents[id] = words
        self.start(id)

    def give_host(self, id):
        self.network.add(id, beside=id[:2])
        self._own_hosts.add(id)

    def say(self, id, line):
        self._running(id).stdin.write(f"{line}\n")

    def count_rejoinings(self, member):
        return self._log(member).read_text(errors="replace").count("up to date, and")

    def revive(self):
        """Starts the members, coordinators and relays that have ended, and returns their status."""
        hosts = MEMBERS + self.coordinators + ALL_RELAYS
        statuses = {host: self._processes[host].poll() for host in hosts}
        ended = {host: status for host, status in statuses.items() if status is not None}
        for host in ended:
            self.start(host)
        return ended

    def _enter(self, host):
        # Unlike nsenter, this also gives it a /sys that shows its own interfaces.
        return ["ip", "netns", "exec", host] if host in self._own_hosts else super()._enter(host)


class ClockCluster(GuestCluster):
    """Its relays have the packages' heap. They, the coordinators and the guests can have clocks
    that are wrong, by way of clock.c."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._slots = itertools.count()
        self._shim = self.folder / "lib" / "clock.so"
        source = Path(__file__).with_name("clock.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O", "-o", self._shim, source], check=True)

    def give_clock(self, host, ahead_s=0):
        """From its next start."""
        self.disk(f"{host}.clock").write_bytes(struct.pack("q4088x", ahead_s * 10**9))

    def take_clock(self, host):
        self.disk(f"{host}.clock").unlink()

    def slow_clocks(self, hosts, from_ns, until_ns, ppm):
        """Both of each host's clocks lose so much between two instants of the monotonic one."""
        slot = next(self._slots)
        for host in hosts:
            with open(self.disk(f"{host}.clock"), "r+b") as clock:
                clock.seek(struct.calcsize("q") + slot * struct.calcsize("3q"))
                clock.write(struct.pack("3q", from_ns, until_ns, ppm))

    def _enter(self, host):
        clock, words = self.disk(f"{host}.clock"), super()._enter(host)
        if clock.exists():
            words = [*words, "env", f"LD_PRELOAD={self._shim}", f"CLOCK_FILE={clock}"]
        return words

    def _command(self, host):
        heap = ["-Xmx256m"] if host in ALL_RELAYS else []
        return [*heap, *super()._command(host)]


class GuestDrill(Drill):
    def put(self, id, text, **options):
        self.write(id, {"text": text, "where": []}, **options)

    @contextmanager
    def truly(self, spans, is_due=False):
        """By query, the spans in one of which its value is meanwhile. If it is due, every watcher
        must get a bounded answer."""
        from_us = now_us()
        yield
        for id in spans:
            self.journal.note("truth", id=id, spans=spans[id], is_due=is_due, from_us=from_us)

    def await_bounded(self, ids):
        """Until each coordinator has bounded each, or ten beats are over. Then two beats more."""
        due_s = time.monotonic() + RECOVERY_S
        for coordinator in self.coordinators:
            for id in ids:
                while time.monotonic() < due_s and not self._is_bounded(coordinator, id):
                    time.sleep(0.3)
        time.sleep(2 * BEAT_S)

    def _is_bounded(self, coordinator, id):
        call = self.api.call(coordinator, "GET", f"/v1/queries/{id}/answer")
        return call.get("reply", {}).get("status") == "bounded"

    def await_sources(self, count):
        """So many more than the usual servers."""
        wanted = len(workload.servers()) + count
        status = partial(self.api.insist, self.dice, "GET", "/v1/status")
        wait_until(lambda: status()["sources"] >= wanted, "the guests")

    def page_the_canary(self):
        with self.pinning("temperature", {_CANARY: 99}):
            await_pages(self, "PageCanary", 1, 1)
        await_pages(self, "PageCanary", 0, 0)
