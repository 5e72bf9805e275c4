"""The faults. Several lanes run at once; the seed picks each one's order, victims and timing."""

import shutil
import time
from contextlib import contextmanager, nullcontext
from functools import partial

from . import workload
from .clients import Actor
from .cluster import ALL_RELAYS, MEMBERS, RELAYS
from .journal import now_us
from .network import CLIENTS, WEST_CLIENTS


class Lane(Actor):
    gap_s = (3, 6)

    def __init__(self, cluster, seed):
        super().__init__(cluster, type(self).__name__, seed, "admin")
        self.network = cluster.network

    def run(self):
        episodes = self.episodes()
        self.dice.shuffle(episodes)
        for episode in episodes:
            episode()
            time.sleep(self.dice.uniform(*self.gap_s))

    def hold(self, name, fault, hosts, seconds=None, **certain):
        """Records a span that lies wholly within the fault, and what is certain during it."""
        began_us = now_us()
        with fault:
            time.sleep(0.05)
            times = {"began_us": began_us, "from_us": now_us()}
            time.sleep(seconds or self.dice.uniform(1.5, 4.5))
            self.journal.note("fault", name=name, hosts=hosts, **times, **certain)
        # One write, since lanes share the output.
        print(f"{self.name}: {name}: {' '.join(hosts[:12])}\n", end="", flush=True)

    def kill(self, hosts, **certain):
        self.hold("kill", each(hosts, self.cluster.kill, self.cluster.start), hosts, **certain)

    def pause(self, hosts, **certain):
        self.hold("pause", each(hosts, self.cluster.pause, self.cluster.resume), hosts, **certain)

    def cut(self, hosts, others, **certain):
        name = "cut from " + " ".join(others)
        self.hold(name, self.network.partition(hosts, others), hosts, **certain)

    def mute(self, hosts, others, **certain):
        name = "unheard by " + " ".join(others)
        self.hold(name, self.network.dropping(hosts, others), hosts, **certain)

    def witnesses_to_lose(self) -> tuple[list[str], list[str]]:
        """Returns half of the zones, and one relay of each of the others."""
        zones = self.dice.sample(workload.ZONES, len(workload.ZONES))
        return zones[::2], [self.dice.choice(RELAYS[zone]) for zone in zones[1::2]]

    def ordering(self, servers, order, undo):
        return each(servers, partial(self.cluster.tell, order), partial(self.cluster.tell, undo))

    def pinning(self, metric, values):
        """Holds a gauge of each of some servers at its value."""

        def pin(server):
            self.cluster.tell("pin", server, metric, str(values[server]).replace("inf", "Infinity"))

        return each(values, pin, partial(self.cluster.tell, "unpin"))


@contextmanager
def each(victims, do, undo):
    for victim in victims:
        do(victim)
    yield
    for victim in victims:
        undo(victim)


class Coordinators(Lane):
    gap_s = (4.5, 7.5)

    def episodes(self):
        def some(count):
            return self.dice.sample(self.coordinators, count)

        shuffled = some(len(self.coordinators))
        half, third, last = len(shuffled) // 2, shuffled[2], shuffled[-1]
        counts = (1, 2, len(shuffled))
        alone = partial(self.cut, [last], seconds=5, unconfirmed=True)
        witnessed, relays = self.witnesses_to_lose()
        return [
            *(partial(fault, some(n)) for fault in (self.kill, self.pause) for n in counts),
            partial(self.cut, shuffled[:half], shuffled[half:], seconds=5),
            partial(self.cut, some(1), MEMBERS, seconds=5, no_catalog=True),
            partial(alone, MEMBERS + shuffled[:-1], witnessed=workload.ZONES),
            partial(alone, MEMBERS + shuffled[:-1] + relays, witnessed=witnessed),
            partial(self.cut, some(1), ALL_RELAYS + [CLIENTS, WEST_CLIENTS]),
            partial(self.mute, [third], [c for c in shuffled if c != third]),
            partial(self.mute, shuffled[:-1], [last]),
            partial(self.mute, ALL_RELAYS, some(1)),
        ]


class Catalog(Lane):
    gap_s = (5, 8)

    def run(self):
        for member in MEMBERS:
            with each([member], self.cluster.pause, self.cluster.resume):
                shutil.copytree(self.cluster.disk(member), self._backup(member))
        super().run()
        self._until_whole(self._fill_disk)

    def episodes(self):
        def cut_off_leader():
            leader = self.cluster.catalog_leader()
            fault = self.dice.choice([self.cut, self.mute])
            fault([leader], [member for member in MEMBERS if member != leader])

        def lose_quorum():
            fault = self.dice.choice([self.kill, self.pause])
            fault(self.dice.sample(MEMBERS, 2), no_quorum=True)

        episodes = [
            lambda: self.kill([self.cluster.catalog_leader()]),
            lambda: self.pause([self.cluster.catalog_leader()]),
            cut_off_leader,
            lose_quorum,
            partial(self.kill, MEMBERS, seconds=0.5, no_quorum=True),
            partial(self._lose_disk, "old"),
            partial(self._lose_disk, "empty"),
        ]
        return [partial(self._until_whole, episode) for episode in episodes]

    def _until_whole(self, episode):
        episode()
        self.cluster.await_catalog()

    def _lose_disk(self, age):
        """Leaves the latest writes on one disk, and offers a majority that never saw them."""
        witness = self.cluster.catalog_leader()
        laggard, victim = self.dice.sample([member for member in MEMBERS if member != witness], 2)
        with self.network.partition([laggard], [witness, victim]):
            time.sleep(2)
            self.write(f"only-on-one-disk-{age}", workload.random_query(self.dice))
            self.cluster.kill(witness)
            self.cluster.kill(victim)
        shutil.rmtree(self.cluster.disk(victim))
        if age == "old":
            shutil.copytree(self._backup(victim), self.cluster.disk(victim))
        back_alone = each([victim], self.cluster.start, lambda _: self.cluster.start(witness))
        self.hold(f"{age} disk", back_alone, [victim], 6, no_quorum=True)

    def _fill_disk(self):
        """Fills the disk of a member that the quorum depends on."""
        victim, laggard, witness = self.dice.sample(MEMBERS, 3)
        self.cluster.kill(victim)
        with self.cluster.small_disk(victim):
            self.cluster.start(victim)
            self.cluster.await_catalog()
            with self.network.partition([laggard], [witness, victim]):
                self.write("before-the-disk-filled", workload.random_query(self.dice))
                self.cluster.fill_disk(victim)
                status, log = self.cluster.await_exit(victim, 10)
                self.journal.note("full disk", member=victim, status=status, log=log[-20_000:])
                self.hold("full disk", nullcontext(), [victim], 2, no_quorum=True)
        self.cluster.start(victim)

    def _backup(self, member):
        return self.cluster.disk(f"{member}-backup")


class Edge(Lane):
    gap_s = (1.5, 3.5)

    def __init__(self, cluster, seed):
        super().__init__(cluster, seed)
        self._unused = self.dice.sample(sorted(workload.servers()), 40)
        self._spares = self.dice.sample(sorted(workload.servers(spare=True)), 4)

    def untouched(self):
        return sorted(workload.servers().keys() - self._unused)

    def episodes(self):
        def zone():
            return self.dice.choice(workload.ZONES)

        def one_of_each_pair():
            return [self.dice.choice(pair) for pair in RELAYS.values()]

        def lossy():
            edge = ALL_RELAYS + workload.ZONES
            self.hold("20% loss", self.network.dropping(edge, edge, 20), edge, 5)

        a, b, c, d = (zone() for _ in range(4))
        return [
            *(partial(fault, one_of_each_pair()) for fault in (self.kill, self.pause)),
            *(partial(fault, RELAYS[zone()]) for fault in (self.kill, self.pause)),
            partial(self.cut, one_of_each_pair(), self.coordinators),
            partial(self.mute, self.coordinators, one_of_each_pair()),
            partial(self.pause, [a], silent_zone=a),
            partial(self.mute, [b], RELAYS[b], silent_zone=b),
            partial(self.mute, RELAYS[c], [c]),
            partial(self.cut, [d], RELAYS[d][:1]),
            lossy,
            *(partial(self._upset, "cut", "mend", seconds) for seconds in (0.8, 2.2, 4)),
            *(partial(self._upset, "stop", "start", seconds) for seconds in (0.1, 3)),
            partial(self._upset, "spoil", "restore", 3),
            *[self._retire, self._leave, self._join] * 2,
            self._impersonate,
        ]

    def _upset(self, order, undo, seconds):
        servers = [self._unused.pop() for _ in range(3)]
        self.hold(order, self.ordering(servers, order, undo), servers, seconds)

    def _retire(self):
        server = self._unused.pop()
        self.cluster.tell("stop", server)
        sent_us = now_us()
        reply = self.api.insist(self.dice, "DELETE", f"/v1/sources/{server}")
        self.journal.note("retired", sent_us=sent_us, **reply)

    def _leave(self):
        self.cluster.tell("leave", self._unused.pop())

    def _join(self):
        self.cluster.tell("start", self._spares.pop())

    def _impersonate(self):
        server = self._unused.pop()
        thief = next(s for s in self.cluster.labels if s != server and s[:2] == server[:2])
        self.cluster.tell("impersonate", server, thief)
