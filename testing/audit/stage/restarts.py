"""A rolling restart that is as hasty as the status allows."""

from . import workload
from .cluster import MEMBERS, RELAYS, wait_until
from .drills import BEAT_S, Drill


class RollingRestart(Drill):
    """Each process is killed the moment that any coordinator says that this is safe. The second of
    each kind is asked about while the first is still starting."""

    # Two beats may be widened. The third's answers must come, before they expire.
    _DOWN_S = 3 * BEAT_S + 1.2
    # What docs/operating.md allows a catalog whose members are far apart to elect a leader.
    _FAR_ELECTION_S = 9

    def run(self):
        leader = self.cluster.catalog_leader()
        zone = self.dice.choice(workload.ZONES)
        for relay in self.dice.sample(RELAYS[zone], 2):
            self._restart(relay, self._DOWN_S)
        election_s = self._FAR_ELECTION_S if self.cluster.links.one_way_s else 0
        for member in (leader, self.dice.choice([m for m in MEMBERS if m != leader])):
            self._restart(member, self._DOWN_S + election_s)
        for _ in range(2):
            self._restart(self.owner_of(zone), self._DOWN_S)
        self.cluster.await_catalog()

    def _restart(self, host, seconds):
        wait_until(lambda: self._is_safe(host), f"{host} to be safe to restart")
        self.kill([host], seconds=seconds, said_safe=True)

    def _is_safe(self, host):
        name = self.cluster.names_in_status()[host]
        call = self.api.call(self.dice.choice(self.coordinators), "GET", "/v1/status", timeout_s=3)
        processes = call.get("reply", {}).get("processes", ())
        return any(each["name"] == name and each["safe_to_restart"] for each in processes)
