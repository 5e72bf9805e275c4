"""Drills of an ordinary day: dead servers, values beyond their range, and a stopped catalog."""

import math
import time
from contextlib import contextmanager, nullcontext

from . import workload
from .cluster import MEMBERS
from .drills import BEAT_S, Drill
from .faults import each


class Absences(Drill):
    def run(self):
        self._limited = self.dice.sample(sorted(workload.limits()), 2)
        self._plain = self.dice.sample(sorted(workload.servers().keys() - workload.limits()), 5)
        self._lose_two_servers()
        self._leave_the_range()
        self._overflow()
        self._stop_the_catalog()
        self._stop_the_catalog_and_a_coordinator()

    def _lose_two_servers(self):
        dead = [self._limited.pop(), self._plain.pop()]
        reasons = dict.fromkeys(dead, "source_silent")
        self.hold("dead", self.ordering(dead, "cut", "mend"), dead, 9, harms_only=reasons)
        time.sleep(2 * BEAT_S)

    def _leave_the_range(self):
        """Above the range, below it, and above a server's own limit. Then they fall silent, and
        one's zone changes hands."""
        loads = {self._plain.pop(): 60_000, self._plain.pop(): -5, self._limited.pop(): 9_750}
        servers = list(loads)
        with self.pinning("load", loads):
            time.sleep(0.5)
            self.hold("outliers", nullcontext(), servers, 4, harms_only={}, heard=True)
            time.sleep(1)
            with self.ordering(servers, "cut", "mend"):
                time.sleep(BEAT_S)
                owner = self.owner_of(self.cluster.labels[servers[0]]["site"])
                self.pause([owner], seconds=5, last_heard=loads)
        self.settle()
        time.sleep(BEAT_S)

    def _overflow(self):
        temperatures = {self._plain.pop(): math.inf, self._plain.pop(): -1e9}
        servers = list(temperatures)
        reasons = dict.fromkeys(servers, "value_too_large")
        fault = self.pinning("temperature", temperatures)
        self.hold("too large", fault, servers, 4, harms_only=reasons, heard=True)
        time.sleep(BEAT_S)

    def _stop_the_catalog(self):
        """The coordinators agree among themselves, so no answer suffers."""
        self.pause(self.dice.sample(MEMBERS, 2), seconds=8, no_quorum=True, harms_only={})
        self.cluster.await_catalog()
        self.settle()

    def _stop_the_catalog_and_a_coordinator(self):
        """Two zones also lose a relay, so only the other two have witnesses. A server dies
        meanwhile, so that `reported` has somebody to leave out."""
        dead = [self.dice.choice(sorted(workload.servers()))]
        coordinator, members = self.dice.choice(self.coordinators), self.dice.sample(MEMBERS, 2)
        witnessed, relays = self.witnesses_to_lose()
        fault = self._stopping([coordinator, *relays], members, dead)
        marks = {"no_quorum": True, "no_agreement": True, "witnessed": witnessed}
        self.hold("pause", fault, [coordinator, *members, *relays], 8, **marks)
        self.cluster.await_catalog()
        self.settle()

    @contextmanager
    def _stopping(self, hosts, members, dead):
        with each(hosts, self.cluster.pause, self.cluster.resume):
            time.sleep(4 * BEAT_S)  # Its zones can move only while there is a catalog.
            with self.ordering(dead, "cut", "mend"):
                with each(members, self.cluster.pause, self.cluster.resume):
                    yield
