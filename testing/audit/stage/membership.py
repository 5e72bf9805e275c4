"""Changes of who counts: maintenance, the inventory and automatic retirement."""

import time
from contextlib import contextmanager, nullcontext
from functools import partial

from . import workload
from .drills import BEAT_S, Drill, sleep_until
from .faults import Lane
from .journal import now_us

_BEAT_US = round(BEAT_S * 1e6)
_ALREADY_ENDED = "the window was started, but has already ended"


def start_maintenance(lane, name, seconds, restarts=0, **chosen):
    """Returns the reply, once the window is in effect. If faults delay the reply until the window
    has ended, its times are never stated. It may then be started again so many times, to have times
    to check."""
    body = {"duration_ms": int(seconds * 1000), **chosen}
    while True:
        sent_us = now_us()
        call = lane.api.decide(lane.dice, "PUT", f"/v1/maintenance/{name}", body, timeout_s=8)
        if call["status"] == 200:
            lane.journal.note("maintenance", window=call["reply"], chosen=chosen)
            return call["reply"]
        # The catalog drops a window at most one beat before its end.
        latest_end_us = (now_us() // _BEAT_US + 1) * _BEAT_US
        can_have_ended = sent_us + body["duration_ms"] * 1000 <= latest_end_us
        if not (restarts and _says_already_ended(call) and can_have_ended):
            raise RuntimeError(f"gave up after {call}")
        restarts -= 1
        _outlast(lane, chosen, sent_us, latest_end_us)


def _says_already_ended(call):
    return call["status"] == 409 and call["reply"]["error"]["message"] == _ALREADY_ENDED


def _outlast(lane, chosen, sent_us, latest_end_us):
    """Its servers may be in or out until its latest possible end, and must count from that beat."""
    sleep_until(latest_end_us / 1000)
    window = {"sources": chosen["sources"], "effective_us": sent_us, "until_us": latest_end_us}
    lane.journal.note("maintenance", window=window, chosen=chosen)
    time.sleep(BEAT_S)


class Membership(Drill):
    _RETIRE_AFTER_MS = 4000

    def run(self):
        self._unused = self.dice.sample(sorted(workload.servers()), 6)
        self._reboot_in_maintenance()
        self._expect_a_server()
        self.configure(retire_after_ms=self._RETIRE_AFTER_MS)
        self._retire_only_the_dead()
        self._cut_off_many()
        self._use_up_the_limit()
        self.configure()
        time.sleep(BEAT_S)  # So that the next fault cannot fall on this one's last beat.

    def _reboot_in_maintenance(self):
        """The servers stop within the window, and are still down when it ends."""
        rack = f"{self.dice.choice(workload.ZONES)}r{self.dice.randrange(workload.RACKS)}"
        window = start_maintenance(self, "rack", 8, selector=f'{{rack="{rack}",pool=~"p[0-3]"}}')
        servers = window["sources"]
        with self.ordering(servers, "stop", "start"):
            left_s = (window["until_us"] - now_us()) / 1e6
            self.hold("maintenance", nullcontext(), servers, left_s - 0.5, harms_only={})
            sleep_until(window["until_us"] / 1000 + 3000)
        time.sleep(2 * BEAT_S)

    def _expect_a_server(self):
        """The inventory lists one that starts later, and has the wrong labels for another."""
        spare = self.dice.choice(sorted(workload.servers(spare=True)))
        inventory = [
            {"targets": [f"{spare}:9100"], "labels": self.cluster.labels[spare]},
            {"targets": [self._unused[0]], "labels": {"site": "elsewhere"}},
        ]
        sent_us = now_us()
        self.api.insist(self.dice, "PUT", "/v1/inventory", inventory, timeout_s=8)
        self.journal.note("expected", id=spare, sent_us=sent_us)
        time.sleep(1 + BEAT_S)  # Until the roster has it.
        self.hold("not enrolled", nullcontext(), [spare], 3, expected=spare)
        self.cluster.tell("start", spare)
        time.sleep(3 * BEAT_S)
        self.api.insist(self.dice, "DELETE", "/v1/inventory", timeout_s=8)

    def _retire_only_the_dead(self):
        """One server dies. One with a twin and one with bad values live on."""
        victims = dead, twinned, spoilt = [self._unused.pop() for _ in range(3)]
        reasons = {dead: "source_silent", twinned: "duplicate_source", spoilt: "value_unknown"}
        self.await_reports()
        self.hold("dead, twinned, spoilt", self._fault(*victims), victims, 12, harms_only=reasons)
        self._gone = dead
        time.sleep(BEAT_S)

    @contextmanager
    def _fault(self, dead, twinned, spoilt):
        self._abandon(dead)
        twin = self.ordering([twinned], "twin", "untwin")
        with twin, self.ordering([spoilt], "spoil", "restore"):
            yield
            self._note_roster("roster")

    def _cut_off_many(self):
        """Most of two zones, whose relays are still heard: more than an answer can name."""
        servers = [id for id in workload.servers() if id != self._gone]
        zones = self.dice.sample(workload.ZONES, 2)
        victims = [id for zone in zones for id in [s for s in servers if s.startswith(zone)][:55]]
        self.await_reports()
        with self.ordering(victims, "cut", "mend"):
            self.hold("partition", nullcontext(), victims, 10)
            for coordinator in self.cluster.near_coordinators:
                self.api.call(coordinator, "GET", "/v1/queries/roomy-sum/missing", timeout_s=5)
            self._note_roster("limited roster")
        time.sleep(2 * BEAT_S)

    def _use_up_the_limit(self):
        """Two more deaths make 1% of the fleet. A later silence must then retire nobody."""
        self.await_reports()
        self._abandon(self._unused.pop())
        self._abandon(self._unused.pop())
        time.sleep(2 * BEAT_S)
        last = [self._unused.pop()]
        with self.ordering(last, "cut", "mend"):
            self.hold("one too many", nullcontext(), last, 10)
            self._note_roster("limited roster")

    def _abandon(self, server):
        self.journal.note("abandoned", id=server, retire_after_us=self._RETIRE_AFTER_MS * 1000)
        self.cluster.tell("stop", server)

    def _note_roster(self, kind):
        listed = self.api.insist(self.dice, "GET", "/v1/sources")["sources"]
        self.journal.note(kind, sources=[source["id"] for source in listed])


class Chores(Lane):
    """Maintenance and outliers, beside the storm's faults."""

    gap_s = (2, 4)

    def __init__(self, cluster, seed, servers):
        super().__init__(cluster, seed)
        self.victims = self.dice.sample(servers, 20)
        self._unused = list(self.victims)

    def episodes(self):
        maintenance = [partial(self._maintain, f"window{n}") for n in range(3)]
        return [*maintenance, self._leave_the_range, self._leave_the_range]

    def _maintain(self, name):
        servers = [self._unused.pop() for _ in range(2)]
        window = start_maintenance(self, name, self.dice.uniform(5, 9), restarts=2, sources=servers)
        sleep_until(window["until_us"] / 1000)

    def _leave_the_range(self):
        loads = {self._unused.pop(): load for load in (60_000, -5)}
        self.hold("outliers", self.pinning("load", loads), list(loads), 10)
