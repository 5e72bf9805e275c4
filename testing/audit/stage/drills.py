"""Faults that are made alone, so that it is known whom each may harm, why, and for how long."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from . import workload
from .cluster import ALL_RELAYS, MEMBERS, RELAYS, wait_until
from .faults import Lane, each
from .journal import now_us

LEASE_MS = 2000
GRACE_MS = 200
BEAT_S = (LEASE_MS - GRACE_MS) / 1000
# Ten beats, as docs/guarantees.md allows the simulation.
RECOVERY_S = 18


def _until_beat_ms(from_ms, lease_ms):
    return -from_ms % (lease_ms - GRACE_MS)


def sleep_until(at_ms):
    time.sleep(max(0, at_ms / 1000 - time.time()))


class Drill(Lane):
    def settle(self):
        """Waits until every coordinator is fit, and then for a beat."""

        def is_ready(coordinator):
            return self.api.call(coordinator, "GET", "/readyz")["status"] == 200

        wait_until(lambda: all(map(is_ready, self.coordinators)), "the coordinators")
        time.sleep(BEAT_S)

    def harmless(self, attack):
        """Every query must stay bounded from the attack's start until a beat after its end.
        An attack that starts or stops servers returns them, and may harm their own queries."""
        times = dict.fromkeys(("began_us", "from_us"), now_us())
        harmed = dict.fromkeys(attack() or (), "source_silent")
        time.sleep(BEAT_S)
        name = attack.__name__.replace("_", " ").strip()
        self.journal.note("fault", name=name, hosts=[], harms_only=harmed, **times)
        print(f"{self.name}: {name}\n", end="", flush=True)

    def retire_guests(self, ids):
        """Returns once they count no more."""
        replies = [self.api.insist(self.dice, "DELETE", f"/v1/sources/{id}") for id in ids]
        last_us = max(now_us(), *(reply["effective_us"] for reply in replies))
        self.journal.note("guests retired", ids=ids, by_us=last_us)
        time.sleep(max(0, last_us - now_us()) / 1e6)

    def await_reports(self, lease_ms=LEASE_MS):
        """Returns the next beat, just after its reports have been sent."""
        now_ms = now_us() // 1000
        beat_ms = now_ms + _until_beat_ms(now_ms, lease_ms)
        sleep_until(beat_ms + 150)
        return beat_ms

    def owners(self):
        zones = self.api.insist(self.dice, "GET", "/v1/status")["zones"]
        owners = {state["name"]: state["owner"] for state in zones}
        self.journal.note("owners", owners=owners)
        return owners

    def owner_of(self, zone):
        return self.owners()[zone]

    def configure(self, lease_ms=LEASE_MS, retire_after_ms=0, among=None):
        settings = workload.SETTINGS | {"lease_ms": lease_ms, "retire_after_ms": retire_after_ms}
        sent_us = now_us()
        self.api.insist(self.dice, "PUT", "/v1/settings", settings, among=among)
        self.journal.note("settings", sent_us=sent_us, **settings)


class RefusedRestore(Drill):
    """A restore that only the fault stands in the way of. So it comes before the writers start."""

    def run(self):
        backup = self.api.insist(self.dice, "GET", "/v1/backup")
        coordinator = self.dice.choice(self.coordinators)
        peers = [other for other in self.coordinators if other != coordinator]
        with self.network.partition([coordinator], MEMBERS + peers):
            self.restore(coordinator, backup, "restored-while-cut-off")
        self.settle()


class Prelude(Drill):
    """Faults that must harm nobody else."""

    def run(self):
        self._upset("cut", "mend", self._pair(), 5, "source_silent")
        time.sleep(2.5)
        self._outlast_lease()
        self._upset("spoil", "restore", self._pair(), 2, "value_unknown")
        time.sleep(0.5)
        drained = [self.dice.choice(self.coordinators)]
        drain = each(drained, partial(self._drain, "PUT"), partial(self._drain, "DELETE"))
        self.hold("drain", drain, drained, 5, harms_only={})
        time.sleep(BEAT_S)  # So that the next fault cannot fall on the drain's last beat.

    def _outlast_lease(self):
        """Silences servers across one beat. They are back before its verdict, but too late."""
        victims = self._pair()
        self.await_reports()
        self._upset("cut", "mend", victims, 2.07, "source_silent")
        time.sleep(2.5)

    def _pair(self):
        return self.dice.sample(sorted(workload.servers()), 2)

    def _upset(self, order, undo, victims, seconds, reason):
        fault = self.ordering(victims, order, undo)
        self.hold(order, fault, victims, seconds, harms_only=dict.fromkeys(victims, reason))

    def _drain(self, method, coordinator):
        self.api.insist(self.dice, method, f"/v1/coordinators/{coordinator}/drain")


class Failovers(Drill):
    # Relays test an idle link to their zone's successor every 20 s.
    _NOTICED_S = 22

    def run(self):
        self._strand_zone()
        for fault in (self.pause, self.kill):
            self.settle()
            time.sleep(self.dice.uniform(0, BEAT_S))
            owners = self.owners()
            victim = owners[self.dice.choice(workload.ZONES)]
            failing = partial(fault, [victim], seconds=3, fails_over=True)
            self._note_owners_during(failing, victim, "heirs", before=owners, victim=victim)
        self.settle()
        # For longer than any answer lasts, so that only the client can withdraw it.
        self.pause(self.coordinators, seconds=3.5)
        self.settle()
        self._fail_over_past_unreachable()
        self.settle()

    def _fail_over_past_unreachable(self):
        """Coordinators die while another, which is well, is out of every relay's reach. The first
        dies soon after that one has lost its zones. Later each dies in turn, since the API does
        not say whose successor it was."""
        unreachable = self.dice.choice(sorted(self._owners_by(self.coordinators).values()))
        others = [c for c in self.coordinators if c != unreachable]
        with self.network.partition([unreachable], ALL_RELAYS):
            noticed_s = time.monotonic() + self._NOTICED_S
            time.sleep(4 * BEAT_S)
            owners = [c for c in self._owners_by(self.coordinators).values() if c != unreachable]
            self._kill_noting_owners(self.dice.choice(owners), unreachable, 4, fails_over=True)
            time.sleep(max(0, noticed_s - time.monotonic()))
            for victim in others:
                self.settle()
                self._kill_noting_owners(victim, unreachable, 3)

    def _kill_noting_owners(self, victim, unreachable, seconds, **certain):
        killing = partial(self.kill, [victim], seconds=seconds, **certain)
        self._note_owners_during(killing, victim, "successors", unreachable=unreachable)

    def _note_owners_during(self, fault, victim, kind, /, **fields):
        living = [c for c in self.cluster.near_coordinators if c != victim]
        with ThreadPoolExecutor(1) as threads:
            failing = threads.submit(fault)
            while not failing.done():
                self.journal.note(kind, owners=self._owners_by(living), **fields)
                time.sleep(0.1)
            failing.result()

    def _owners_by(self, coordinators):
        zones = self.api.insist(self.dice, "GET", "/v1/status", among=coordinators)["zones"]
        return {zone["name"]: zone["owner"] for zone in zones}

    def _strand_zone(self):
        """Its relays cannot reach its owner, which is well, but can reach the others."""
        zone = self.dice.choice(workload.ZONES)
        reasons = {id: "zone_silent" for id in workload.servers() if id.startswith(zone)}
        self.cut(RELAYS[zone], [self.owner_of(zone)], seconds=8, stranded=zone, harms_only=reasons)


class LeaseChanges(Drill):
    """A change moves the beats, so a whole silence can fall between an old one and a new one."""

    _CHOICES_MS = [range(2100, 2200), range(2900, 3000), range(2400, 2500), [LEASE_MS]]
    # Past the lease, but back while the answer from before the silence is still current.
    _OVERSTAYS_S = [0.1, 0.2, 0.35, 0.5]
    _POOLS = ["p1", "p2", "p3", "p4"]

    def run(self):
        watched = [["pool", "=~", "|".join(self._POOLS)]]
        self.write("each-server", workload.each_server("load", within=100, where=watched))
        time.sleep(BEAT_S)
        zones = self.dice.sample(workload.ZONES, len(self._POOLS))
        lease_ms = LEASE_MS
        for choices_ms, pool, zone in zip(self._CHOICES_MS, self._POOLS, zones):
            lease_ms = self._change(lease_ms, choices_ms, pool, zone)
        self.settle()
        self.write("each-server", None)

    def _change(self, old_ms, choices_ms, pool, zone):
        """Of the choices it takes, and returns, the lease that would best hide a lapse. Its second
        beat comes after the silences, and just before the last old beat's answers expire. So only
        its first can show them, and one coordinator is behind with the catalog for that one."""
        aim_ms = self.await_reports(old_ms) + old_ms + 700
        new_ms = min(choices_ms, key=partial(_until_beat_ms, aim_ms))
        first_beat_ms = aim_ms - (new_ms - GRACE_MS)
        silences = self._silences(max(old_ms, new_ms) / 1000, pool, zone)
        laggard, lag_s = self.dice.choice(self.coordinators), self.dice.uniform(0.3, 0.7)
        with ThreadPoolExecutor(len(silences) + 1) as threads:
            faults = [threads.submit(silence) for silence in silences]
            sleep_until(first_beat_ms - 300)
            faults.append(threads.submit(self.mute, MEMBERS, [laggard], seconds=lag_s))
            sleep_until(first_beat_ms - 200)
            others = [c for c in self.coordinators if c != laggard]
            self.configure(new_ms, among=others)
            for fault in faults:
                fault.result()
        # Answers pause until the old ones expire. The next change must have some to come after.
        sleep_until(aim_ms + 1000 + new_ms)
        return new_ms

    def _silences(self, lease_s, pool, zone):
        """A pool's servers are cut off. Both of one zone's relays are paused, and one other."""
        servers = [id for id, labels in workload.servers().items() if labels["pool"] == pool]
        lone_relay = self.dice.choice([r for z in RELAYS if z != zone for r in RELAYS[z]])
        return [
            *(
                partial(self._cut_off, servers[n :: len(self._OVERSTAYS_S)], lease_s + overstay_s)
                for n, overstay_s in enumerate(self._OVERSTAYS_S)
            ),
            partial(self.pause, RELAYS[zone], seconds=lease_s + 0.2, silent_zone=zone),
            partial(self.pause, [lone_relay], seconds=lease_s + 0.2),
        ]

    def _cut_off(self, servers, seconds):
        self.hold("cut", self.ordering(servers, "cut", "mend"), servers, seconds)
