"""Wrong clocks, a gap in the catalog's log, and what once ended relays. journal/ has each bug
under its number."""

import base64
import hmac
import itertools
import shutil
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial

from . import guests, workload
from .cluster import MEMBERS, RELAY_PORT, RELAYS, wait_until
from .drills import BEAT_S, sleep_until
from .faults import each
from .guests import GuestDrill
from .journal import now_us
from .network import CLIENTS, WEST_CLIENTS
from .thieves import at_once

# The first shares a virtual machine with its zone's relays.
_TIMEPIECES = ["z1-timepiece", "z2-timepiece"]
_LEVEL = {"unit": "x", "min": 0, "max": 10_000_000, "resolution": 1}
_TOTAL, _MEANWHILE = "future-total", "future-highest"


def prepare(cluster):
    for host in RELAYS["z1"] + _TIMEPIECES:
        cluster.give_clock(host)


def cast_for(coordinators):
    return guests.cast_for(coordinators, [*_TIMEPIECES, _TOTAL, _MEANWHILE])


def run(cluster, seed):
    for drill in (SlowClocks, FutureClock, Datagrams, Rankings, GapInTheLog):
        drill(cluster, seed).run()


class Upheaval(GuestDrill):
    def recover(self):
        """No process may have ended by itself, and all answers are due within ten beats."""
        from_us = now_us()
        self.journal.note("survival", ended=self.cluster.revive())
        self.settle()
        self.await_bounded(["roomy-sum"])
        self.journal.note("recovery", from_us=from_us)


class SlowClocks(Upheaval):
    """Bug 210. A timepiece's gauge is the true time in milliseconds at which its value was made."""

    _SLEW_S, _SLEW_PPM, _STANDSTILL_PPM = 10, 50_000, 1_000_000

    def run(self):
        self.api.insist(self.dice, "PUT", "/v1/metrics/level", _LEVEL)
        for id in _TIMEPIECES:
            self.cluster.start_guest(id, "Gauged")
        self.await_sources(len(_TIMEPIECES))
        with self._telling_the_time():
            for id in _TIMEPIECES:
                self.put(id, f'sum(level{{site="{id[:2]}", rack="timepiece"}}) within 50')
            self.await_bounded(_TIMEPIECES)
            self._slew(_TIMEPIECES[1:])
            machine, from_us = [_TIMEPIECES[0], *RELAYS["z1"]], now_us()
            for hosts in (_TIMEPIECES[1:], machine) * 2:
                self._stand_still(hosts)
            self._slew(machine)
            self.journal.note("slow relays", zone="z1", from_us=from_us)
            calm_us = now_us()
            self.await_bounded(_TIMEPIECES)
            for id in _TIMEPIECES:
                self.journal.note("timepiece", id=id, origin_us=self._origin_us, calm_us=calm_us)
        self.recover()

    @contextmanager
    def _telling_the_time(self):
        self._origin_us, over = now_us(), threading.Event()

        def tell(id):
            while not over.wait(0.005):
                self.cluster.say(id, (now_us() - self._origin_us) // 1000)

        with ThreadPoolExecutor(len(_TIMEPIECES)) as threads:
            telling = threads.map(tell, _TIMEPIECES)
            try:
                yield
            finally:
                over.set()
            list(telling)

    def _slew(self, hosts):
        """As chronyd corrects half a second."""
        self._slow(hosts, self._SLEW_S, self._SLEW_PPM)
        self.hold("slew", nullcontext(), hosts, self._SLEW_S)

    def _stand_still(self, hosts):
        """As when a virtual machine is paused, at any phase of the beat."""
        seconds = self.dice.uniform(0.1, 0.6)
        sleep_until(self.await_reports() + self.dice.uniform(200, 1800))
        self._slow(hosts, seconds, self._STANDSTILL_PPM)
        self.pause(hosts, seconds=seconds - 0.05)
        time.sleep(2 * BEAT_S)

    def _slow(self, hosts, seconds, ppm):
        lead_s = 0.02  # So that no process finds a spell that has already begun.
        from_ns = time.monotonic_ns() + int(lead_s * 1e9)
        self.cluster.slow_clocks(hosts, from_ns, from_ns + int(seconds * 1e9), ppm)
        time.sleep(lead_s)


class FutureClock(Upheaval):
    """Bug 105. The first coordinator back from an outage has its clock a day ahead, and takes a
    change of the roster and a query. Once all clocks are right, a server joins and one retires."""

    _FIRST, _SECOND = "z3-future1", "z4-future2"

    def run(self):
        self._join(self._FIRST, 100)
        self.await_sources(len(_TIMEPIECES) + 1)
        self.put(_TOTAL, 'sum(level{rack=~"future.*"}) within 1%')
        self._expect({_TOTAL: 100})
        lone = self.dice.choice(self.cluster.near_coordinators)
        with each(self.coordinators, self.cluster.kill, self.cluster.start):
            with self._a_day_ahead(lone), ThreadPoolExecutor(1) as thread:
                thread.submit(self._write_in_the_future, lone).result()
                self.hold("a day ahead", nullcontext(), [lone], BEAT_S)
        self.recover()
        self._join(self._SECOND, 500)
        self._expect({_TOTAL: 600, _MEANWHILE: 500})
        self.cluster.kill(self._FIRST)
        self.api.insist(self.dice, "DELETE", f"/v1/sources/{self._FIRST}")
        self._expect({_TOTAL: 500, _MEANWHILE: 500})

    def _join(self, id, level):
        self.cluster.start_guest(id, "Gauged")
        self.cluster.say(id, level)

    def _expect(self, values):
        """From when a guest has had the time to start and enrol."""
        time.sleep(5 * BEAT_S)
        with self.truly({id: [[value, value]] for id, value in values.items()}, is_due=True):
            self.await_bounded([_TOTAL])

    @contextmanager
    def _a_day_ahead(self, lone):
        """It breaks an assumption, so the clients whose answers are judged cannot reach it."""
        self.cluster.give_clock(lone, ahead_s=86_400)
        with self.network.dropping([CLIENTS], [lone]):
            with each([lone], self.cluster.start, self.cluster.kill):
                yield
        self.cluster.take_clock(lone)

    def _write_in_the_future(self, lone):
        self.network.move_to(WEST_CLIENTS)
        self.api.insist(self.dice, "PUT", "/v1/metrics/other", _LEVEL, among=[lone], limit_s=30)
        self.put(_MEANWHILE, 'max(level{rack=~"future.*"}) within 1%', among=[lone])


class Datagrams(Upheaval):
    """Bug 502. A server with a key begins a session with a number that is out of range."""

    _ID, _NUMBERS = "z2-loot", (-5, -(2**63), 2**63 - 1)
    # A hello of version 13, with no labels, gauges or inputs. What follows the id is encrypted.
    _GREETING = bytes([5, 13, 1, len(_ID)]) + _ID.encode()
    _FIELDS = bytes(13) + bytes([13, 0])

    def run(self):
        self.cluster.run_keys("source", "z2", self._ID)
        key_file = self.cluster.keys / "sources" / "z2" / f"{self._ID}.key"
        self._key = base64.b64decode(key_file.read_text().split()[1])
        self.harmless(self._number_badly)
        self.recover()

    def _number_badly(self):
        for relay in RELAYS["z2"]:
            for number in self._NUMBERS:
                self._begin_session(relay, number)
        time.sleep(2 * BEAT_S)

    def _begin_session(self, relay, number):
        """The first packet draws a challenge, and the second repeats its nonce."""
        own, address = self.dice.randbytes(8), (self.network.address[relay], RELAY_PORT)
        with socket.socket(type=socket.SOCK_DGRAM) as server:
            server.settimeout(1)
            server.sendto(self._sealed(own + bytes(8), 1), address)
            try:
                nonce = server.recv(2000)[1:9]
            except TimeoutError:
                return
            server.sendto(self._sealed(own + nonce, number), address)
            self.journal.note("session", relay=relay, number=number)

    def _sealed(self, nonces, number):
        plain = b"\x88" + nonces + struct.pack(">q", number) + self._GREETING
        tag = hmac.digest(self._key, plain + self._FIELDS, "sha256")[:16]
        key = hmac.digest(self._key, b"packet cipher", "sha256")
        cipher = ["openssl", "enc", "-aes-256-ctr", "-K", key.hex(), "-iv", tag.hex()]
        return plain + subprocess.check_output(cipher, input=self._FIELDS) + tag


class Rankings(Upheaval):
    """Bug 504. Ordinary rankings over 200 more servers of one zone, with 500 series each."""

    _CROWD, _SERVERS, _RANKINGS = "z2-crowd", 200, 16

    def run(self):
        before = self.api.insist(self.dice, "GET", "/v1/status")["sources"]
        crowd = [f"{self._CROWD}{n}" for n in range(self._SERVERS)]
        self.cluster.run_keys("source", "z2", *crowd)
        self.cluster.note_inputs(crowd, {"site": "z2", "rack": "crowd"})
        self.cluster.start_guest(self._CROWD, "Crowd", self._SERVERS)
        self.await_sources(before - len(workload.servers()) + self._SERVERS)
        ids = [f"crowded{n}" for n in range(self._RANKINGS)]
        for n, id in enumerate(ids):
            self.put(id, f'topk(3, used{{rack="crowd", instance!="{self._CROWD}{n}"}}) within 1%')
        for _ in range(8):
            time.sleep(BEAT_S)
            for id, coordinator in zip(ids, itertools.cycle(self.coordinators)):
                self.api.call(coordinator, "GET", f"/v1/queries/{id}/answer")
        self.hold("rankings", nullcontext(), [self._CROWD], BEAT_S)
        for id in ids:
            self.write(id, None)
        self.cluster.kill(self._CROWD)
        self.retire_guests(crowd)
        self.recover()


class GapInTheLog(Upheaval):
    """Bug 103. A member catches up by a snapshot, and later leads one that has an old disk. Then
    the other disks are replaced in turn."""

    # The highest id wins an election among equals.
    _SOUND, _GAPPED, _BEHIND = MEMBERS
    # A catalog whose members are far apart takes this much longer to give up on its leader.
    _FAR_ELECTION_S = 9

    def run(self):
        self._election_s = 0
        if self.cluster.links.one_way_s:
            # The far member resigns if it is elected, so it takes the part that need never lead.
            self._BEHIND, self._GAPPED, self._SOUND = MEMBERS
            self._election_s = self._FAR_ELECTION_S
        cluster, old = self.cluster, self.cluster.disk("old")
        with each([self._BEHIND], cluster.pause, cluster.resume):
            shutil.copytree(cluster.disk(self._BEHIND), old)
        self._leave_a_gap()
        cluster.kill(self._BEHIND)
        shutil.rmtree(cluster.disk(self._BEHIND))
        old.rename(cluster.disk(self._BEHIND))
        time.sleep(3)
        self._make_leader(self._GAPPED, [self._SOUND, self._GAPPED])
        self._rejoin(self._BEHIND, cluster.start)
        self._make_leader(self._BEHIND, MEMBERS)
        for member in (self._SOUND, self._GAPPED):
            cluster.kill(member)
            shutil.rmtree(cluster.disk(member))
            self._rejoin(member, cluster.start)
        self.kill(self.coordinators, seconds=0.5)
        self.recover()

    def _leave_a_gap(self):
        """It spans an election, and a new file in the others' logs."""
        others = [self._SOUND, self._BEHIND]
        self.cluster.pause(self._GAPPED)
        for n in range(20):
            self.write(f"in-the-gap{n}", workload.random_query(self.dice))
        before = {member: self._logs(member) for member in others}
        due_s = time.monotonic() + 90
        while any(self._logs(m) <= before[m] for m in others) and time.monotonic() < due_s:
            # Each of these reads is a write to the catalog.
            flood = partial(self.api.repeat, requests=[("GET", "/v1/settings", None)], seconds=2)
            at_once(*(partial(flood, coordinator) for coordinator in self.coordinators * 2))
        leader = self.cluster.catalog_leader(others)
        self.cluster.pause(leader)
        time.sleep(2 + self._election_s)
        for member in (self._GAPPED, leader):
            self._rejoin(member, self.cluster.resume)
        self.hold("gap", nullcontext(), [self._GAPPED], BEAT_S)

    def _logs(self, member):
        return set(self.cluster.disk(member).rglob("log.*"))

    def _make_leader(self, wanted, running):
        for _ in range(6):
            if (leader := self.cluster.catalog_leader(running)) != wanted:
                self.cluster.pause(leader)
                time.sleep(3 + self._election_s)
                self._resume_leader(leader, [m for m in running if m != leader])
        if not self.cluster.leads(wanted):
            print(f"{self.name}: {wanted} never led, so this proves less\n", end="", flush=True)

    def _resume_leader(self, leader: str, others: list[str]) -> None:
        """It rejoins, or else the others have elected nobody and all come back to it."""
        count = self.cluster.count_rejoinings
        before = {member: count(member) for member in (leader, *others)}
        self.cluster.resume(leader)

        def follows_anew(member: str) -> bool:
            return count(member) > before[member] and not self.cluster.leads(member)

        wait_until(
            lambda: count(leader) > before[leader] or all(map(follows_anew, others)),
            f"{leader} to rejoin or be followed",
        )
        time.sleep(2)

    def _rejoin(self, member, action):
        before = self.cluster.count_rejoinings(member)
        action(member)
        wait_until(lambda: self.cluster.count_rejoinings(member) > before, f"{member} to rejoin")
        time.sleep(2)
