"""Silences that begin just as the cluster itself is late, and so is slow to say anything."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from . import workload
from .cluster import RELAYS, WEST, WESTERN_ZONES
from .drills import BEAT_S, LEASE_MS, Drill, sleep_until

# Until after the 3 s that a silence has to show in, at whatever phase of the beat it begins.
SILENCE_S = 3.3


def _servers_in(zones):
    return [id for id, labels in workload.servers().items() if labels["site"] in zones]


class Coincidences(Drill):
    """A coordinator or the catalog's leader fails at the same moment as a site and servers."""

    _WATCHED = "each-server-of-a-zone"
    _PHASES = 6
    # The phases span one beat, from just after its reports to just after the next one's.
    _FIRST_PHASE_MS = 200
    # Back after their leases have run out, but while the beat may still be waiting for an answer.
    _OVERSTAYS_S = [0.1, 0.35, 0.6]

    def run(self):
        roster = {s["id"] for s in self.api.insist(self.dice, "GET", "/v1/sources")["sources"]}
        self._living = {z: sorted(roster.intersection(_servers_in([z]))) for z in workload.ZONES}
        self._bounds = itertools.count(100)
        step_ms = BEAT_S * 1000 / self._PHASES
        silences = itertools.cycle([self._cut_site, self._pause_relays, self._mute_servers])
        for n, fail in itertools.product(range(self._PHASES), (self.pause, self.kill)):
            phase_ms = self._FIRST_PHASE_MS + (n + self.dice.random()) * step_ms
            self._coincide(fail, self.owner_of, next(silences), phase_ms)
        leader = self.cluster.catalog_leader()
        self._coincide(self.pause, lambda _: leader, self._cut_site, self.dice.uniform(1200, 1700))
        self.cluster.await_catalog()
        self.settle()
        self.write(self._WATCHED, None)

    def _coincide(self, fail, victim_for, silence, phase_ms):
        zone, other = self.dice.sample(workload.ZONES, 2)
        site = self.dice.choice([zone, other, other])
        # With a new bound, since the checks expect each put to make a revision.
        watched = workload.each_server("load", next(self._bounds), [["site", "=", zone]])
        self.write(self._WATCHED, watched)
        self.settle()
        victim = victim_for(zone)
        orphans = [z for z, owner in self.owners().items() if owner == victim]
        cut = {z: self.dice.choice(self._living[z]) for z in workload.ZONES if z != site}
        others = [id for id in self._living[zone] if id not in cut.values()]
        stragglers = self.dice.sample(others, len(self._OVERSTAYS_S))
        beat_ms = self.await_reports()
        with ThreadPoolExecutor(len(cut) + len(stragglers) + 2) as threads:
            faults = [
                threads.submit(self._cut_off, id, LEASE_MS / 1000 + overstay_s)
                for id, overstay_s in zip(stragglers, self._OVERSTAYS_S)
            ]
            sleep_until(beat_ms + phase_ms)
            certain = {"seconds": SILENCE_S, "out_of_action": [victim]}
            faults.append(threads.submit(fail, [victim], seconds=SILENCE_S))
            faults.append(threads.submit(silence, site, silenced=_servers_in([site]), **certain))
            for z, id in cut.items():
                cut_off = partial(self._cut_off, id, silenced=[id], known=z not in orphans)
                faults.append(threads.submit(cut_off, **certain))
            for fault in faults:
                fault.result()

    def _cut_off(self, server, seconds, **certain):
        self.hold("cut", self.ordering([server], "cut", "mend"), [server], seconds, **certain)

    def _cut_site(self, zone, **certain):
        self.cut(RELAYS[zone], self.coordinators, **certain)

    def _pause_relays(self, zone, **certain):
        self.pause(RELAYS[zone], silent_zone=zone, **certain)

    def _mute_servers(self, zone, **certain):
        self.mute([zone], RELAYS[zone], silent_zone=zone, **certain)


class RegionsApart(Drill):
    """The east has the catalog's quorum. Clients still reach both sides, as each side's would."""

    def run(self):
        east = [host for host in self.cluster.hosts if host not in WEST]
        for fault in (self.cut, self.mute):
            self.settle()
            time.sleep(self.dice.uniform(0, BEAT_S))
            marks = {"apart": True, "unconfirmed": True, "witnessed": WESTERN_ZONES}
            fault(WEST, east, seconds=6, silenced=_servers_in(WEST), **marks)
            time.sleep(2 * BEAT_S)  # So that the next fault cannot fall on the recovery.
        self.settle()
