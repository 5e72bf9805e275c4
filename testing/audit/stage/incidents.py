"""Alerts that start, end and go on firing while the cluster fails."""

import time
from collections import deque
from contextlib import nullcontext
from functools import partial

from . import workload
from .cluster import RELAYS
from .drills import BEAT_S, RECOVERY_S, Drill
from .faults import each
from .journal import now_us
from .network import CLIENTS
from .series import ALERTS, active_alerts
from .storm import Storm


class Incidents(Drill):
    """Just before each fault, one zone's incident ends and another's begins. A third goes on, and
    the fourth zone has none. An incident is one server, its culprit, beyond every threshold."""

    def run(self):
        storm = Storm(self.cluster, self.dice.getrandbits(32))
        self._zones = deque(self.dice.sample(workload.ZONES, len(workload.ZONES)))
        self._culprits = {
            zone: self.dice.choice([id for id in storm.untouched if id.startswith(zone)])
            for zone in self._zones
        }
        self._firing = set()
        self._await([self._toggle(zone) for zone in list(self._zones)[:2]])
        cluster = self.cluster
        self._during("kill", lambda hosts: each(hosts, cluster.kill, cluster.start))
        self._during("pause", lambda hosts: each(hosts, cluster.pause, cluster.resume))
        self._during("cut from Alertmanager", partial(self.network.partition, [CLIENTS]))
        self._after(lambda: self.kill(self.coordinators))
        self._after(lambda: self.pause(self.coordinators, seconds=5))
        self._after(self._silence_the_culprits)
        self._after(storm.run)

    def _during(self, name, fault_of):
        """The owners of the zones that change fail. The others must tell Alertmanager."""
        self.settle()
        owners = self.owners()
        hosts = sorted({owners[self._zones[0]], owners[self._zones[2]]})
        changes = self._rotate()
        with fault_of(hosts):
            self._await(changes)
            self.hold(name, nullcontext(), hosts, BEAT_S)

    def _after(self, fault):
        self.settle()
        changes = self._rotate()
        fault()
        self._await(changes)

    def _silence_the_culprits(self):
        """The incident that goes on cannot be seen, even by a new owner. Nor can the quiet zone."""
        going_on, quiet = self._zones[0], self._zones[2]
        culprit = [self._culprits[going_on]]
        with self.ordering(culprit, "cut", "mend"):
            self.hold("cut", nullcontext(), culprit, 2 * BEAT_S)
            self.kill([self.owner_of(going_on)], seconds=2 * BEAT_S)
            self.kill(RELAYS[going_on] + RELAYS[quiet], seconds=2 * BEAT_S)

    def _rotate(self):
        changes = [self._toggle(self._zones[0]), self._toggle(self._zones[2])]
        self._zones.rotate(-1)
        time.sleep(self.dice.uniform(0, BEAT_S))
        return changes

    def _toggle(self, zone):
        self._firing ^= {zone}
        change = {"server": self._culprits[zone], "began_us": now_us()}
        if zone in self._firing:
            self.cluster.tell("pin", change["server"], "temperature", "99")
        else:
            self.cluster.tell("unpin", change["server"])
        return change | {"is_start": zone in self._firing}

    def _await(self, changes):
        """Until Alertmanager has just what is firing, or the time for that is over."""
        due_us = now_us() + RECOVERY_S * 1_000_000
        wanted = {(id, zone) for id in ALERTS for zone in self._firing}
        while self._paged() != wanted and now_us() < due_us:
            time.sleep(0.2)
        for change in changes:
            self.journal.note("incident", **change, due_us=due_us)

    def _paged(self):
        labels = (alert["labels"] for alert in active_alerts(self))
        ours = (each for each in labels if each["alertname"] in ALERTS)
        return {(of["alertname"], of.get("site") or of["instance"][:2]) for of in ours}
