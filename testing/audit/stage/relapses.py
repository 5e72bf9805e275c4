"""The requests and faults that once showed the worst bugs. journal/ has each under its number."""

import shutil
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from functools import partial

from . import workload
from .api import Api
from .clients import RANDOM_IDS, read, watch_machine, watch_one, write
from .cluster import ALL_RELAYS, CATALOG_PORT, MEMBERS
from .daemons import await_pages, time_reads, watch_pages
from .drills import BEAT_S, Drill, sleep_until
from .faults import each
from .journal import now_us
from .thieves import at_once

EARLY_IDS, LATER_IDS = RANDOM_IDS[:21], RANDOM_IDS[21:42]
_FLEET = '{rack=~"z.*"}'
# Agents evaluate the first three, and only the roster knows that a server has had the gauge.
_OF_LOAD = {
    "scaled": f"sum(load{_FLEET} * 8) within 5%",
    "each-overload": f"load{_FLEET} > 100000",
    "quotients": f"sum(errors{_FLEET} / load{_FLEET}) within 100",
    "ratio": f"sum(errors{_FLEET}) / sum(load{_FLEET}) within 0.5% tolerate 3 missing",
}
# These alone include the intruders' agents.
_OF_ZONES = {f"all-of-{z}": f'sum(load{{site="{z}"}}) within 5%' for z in workload.ZONES}
_PAGES = {
    "PageHot": 'max(temperature{rack="z1r0"}) > 97 tolerate 1 missing',
    "PageSpiky": 'max(load{rack="z2r0"}) > 9500 for 6s tolerate 1 missing',
}
STEADY_IDS = [*EARLY_IDS, *LATER_IDS, "roomy-sum", *_OF_LOAD]
_STATUS_PORT = CATALOG_PORT + 3


def early_queries(dice):
    """Bugs 204 and 801. They are put before their metrics and servers. None has groups, since those
    would be groups of series, to which every member belongs."""
    queries = {id: workload.random_query(dice) for id in EARLY_IDS}
    return {id: {k: v for k, v in query.items() if k != "by"} for id, query in queries.items()}


def later_queries(dice):
    queries = {id: workload.random_query(dice) for id in LATER_IDS}
    texts = _OF_LOAD | _OF_ZONES | _PAGES
    queries |= {id: {"text": text, "where": []} for id, text in texts.items()}
    return queries | {"roomy-sum": workload.FIXED_QUERIES["roomy-sum"]}


def cast_for(coordinators):
    watch = partial(watch_one, ids=[*STEADY_IDS, *_OF_ZONES, *_PAGES, "backlog"])
    cast = [(watch, f"watcher-{c}", "read") for c in coordinators]
    cast += [(time_reads, f"reader-{c}", "read") for c in coordinators]
    cast += [(read, f"lister-{c}", "read") for c in coordinators]
    cast += [(write, name, "write") for name in ("writer0", "writer1")]
    return cast + [(watch_pages, "pager", "read"), (watch_machine, "machine", "read")]


class Relapse(Drill):
    def harmless(self, attack):
        super().harmless(attack)
        time.sleep(BEAT_S)  # So that the next fault cannot fall on this one's last beat.

    def restart(self, hosts):
        self.kill(hosts, seconds=0.5)
        self.settle()

    def recover(self):
        self.settle()
        time.sleep(2 * BEAT_S)


class LateWrites(Relapse):
    """Each write waits in a paused coordinator while its client goes on elsewhere."""

    def run(self):
        self._hold_a_put()
        self._hold_an_inventory()
        self._put_a_reserved_id()

    def _hold_a_put(self):
        """Bug 106. The client gives its put up, sends it again with a new key, and changes it."""
        old, new = (workload.FIXED_QUERIES["roomy-sum"] | {"within": n} for n in (50, 5))
        path = "/v1/queries/held"
        with self._held(("PUT", path, workload.body_of(old), "given-up")) as others:
            self.write("held", old, among=others)
            self.write("held", new, among=others)
            wanted = self.api.insist(self.dice, "GET", path, among=others)
        self._read_again(path, wanted)

    def _hold_an_inventory(self):
        """Bug 107. The load is tried again with its key, and a second one adds a server."""
        path, labels = "/v1/inventory", {"site": "elsewhere", "rack": "loot"}
        old, new = ([{"targets": ids, "labels": labels}] for ids in (["a"], ["a", "b"]))
        with self._held(("PUT", path, old, "first-load")) as others:
            ask = partial(self.api.insist, self.dice, among=others, timeout_s=8)
            ask("PUT", path, old, "first-load")
            ask("PUT", path, new)
        self._read_again(path, {"sources": ["a", "b"]})
        self.api.insist(self.dice, "DELETE", path, timeout_s=8)

    @contextmanager
    def _held(self, request):
        holder = self.dice.choice(self.cluster.near_coordinators)
        connection = self.api.open(holder)
        with each([holder], self.cluster.pause, self.cluster.resume):
            self.api.give_up(connection, *request)
            yield [c for c in self.coordinators if c != holder]
            self.hold("pause", nullcontext(), [holder], 1)
        self.recover()

    def _read_again(self, path, wanted):
        for coordinator in self.coordinators:
            reply = self.api.insist(self.dice, "GET", path, among=[coordinator])
            self.journal.note("after a held write", path=path, wanted=wanted, reply=reply)

    def _put_a_reserved_id(self):
        """Bug 110."""
        body = {"query": "max(load) within 100"}
        call = self.api.decide(self.dice, "PUT", "/v1/queries/servers-of:PageHot", body)
        self.journal.note("attack", call=call, allowed=[400])


class Members(Relapse):
    """Servers that should count, and changes of the catalog that must cost no answer."""

    def run(self):
        self._zone, self._other_zone, self._third_zone = self.dice.sample(workload.ZONES, 3)
        self.harmless(self._delete_metrics)
        self.harmless(self._apply_in_vain)
        self.harmless(self._retire_with_many_labels)
        # What those have left in the catalog may not prevent a start.
        self.restart(self.coordinators + ALL_RELAYS)
        self._lose_a_gauge()
        self._silence_an_outlier()
        self._share_a_name()

    def _delete_metrics(self):
        """Bug 101."""
        ask = partial(self.api.insist, self.dice)
        for name in ("first", "second", "third"):
            ask("PUT", f"/v1/metrics/{name}", workload.METRICS["errors"])
        for name in ("first", "second"):
            ask("DELETE", f"/v1/metrics/{name}")
        time.sleep(3 * BEAT_S)

    def _apply_in_vain(self):
        """Bugs 205 and 212. One agent has the id of a server in another zone, and one has a label
        that its zone's pins rule out. Each is missed in its own zone, for as long as it runs."""
        claimed = self.dice.choice([id for id in workload.servers() if id[:2] == self._third_zone])
        at_once(
            partial(self._miss, claimed, self._zone, self._zone),
            partial(self._miss, "loot-pin", self._other_zone, self._third_zone),
        )
        time.sleep(4 * BEAT_S)

    def _miss(self, id, zone, site):
        began_us = now_us()
        self._run_agent(id, zone, site, seconds=16)
        span = {"from_us": began_us + 10_000_000, "until_us": began_us + 16_000_000}
        self.journal.note("absent", ids=[f"all-of-{zone}"], source=id, **span)

    def _run_agent(self, id, zone, site, seconds):
        self.cluster.run_keys("source", zone, id)
        files = self.cluster.key_file(zone, id), self.cluster.disk("no-token")
        self.cluster.run_thief(id, site, "load", *files, seconds, zone)

    def _retire_with_many_labels(self):
        """Bug 102. With its own labels and the inventory's it has more than a source may."""
        labels = {"rack": "loot"} | {f"label{n}": "x" for n in range(23)}
        inventory = [{"targets": ["loot-many"], "labels": labels}]
        self.api.insist(self.dice, "PUT", "/v1/inventory", inventory, timeout_s=8)
        self._run_agent("loot-many", self._zone, self._zone, seconds=5)
        self.api.insist(self.dice, "DELETE", "/v1/inventory", timeout_s=8)

    def _lose_a_gauge(self):
        """Bugs 201 and 206. A server restarts without its load, and so do all coordinators."""
        server = self.dice.choice(sorted(workload.servers()))
        with self._started_anew(server, "-load"):
            from_us = now_us() + 100_000
            time.sleep(4 * BEAT_S)
            self.restart(self.coordinators)
            self.hold("lost gauge", nullcontext(), [server], 3 * BEAT_S)
            span = {"from_us": from_us, "until_us": now_us()}
            self.journal.note("absent", ids=list(_OF_LOAD), source=server, **span)
        self.recover()

    @contextmanager
    def _started_anew(self, server, word):
        self.cluster.tell("stop", server)
        self.cluster.tell("start", server, word)
        yield
        self.cluster.tell("stop", server)
        self.cluster.tell("start", server)

    def _silence_an_outlier(self):
        """Bug 207. No coordinator that heard it outside its range is left."""
        loads = {self.dice.choice([id for id in workload.servers() if id[:2] == "z3"]): 60_000}
        with self.pinning("load", loads):
            time.sleep(3 * BEAT_S)
            with self.ordering(loads, "cut", "mend"):
                self.restart(self.coordinators)
                self.hold("silent outlier", nullcontext(), list(loads), 4, last_heard=loads)
        self.recover()

    def _share_a_name(self):
        """Bug 203. Every server has a series, and one in another site gains a gauge of its name.
        A server whose temperature is pinned has a backlog of 10, and any other has none."""
        self.api.insist(self.dice, "PUT", "/v1/metrics/backlog", workload.METRICS["errors"])
        busy = dict.fromkeys(["z4-1", "z4-2", "z4-3"], 50)
        with self._started_anew("z3-1", "+backlog"), self.pinning("temperature", busy):
            time.sleep(3 * BEAT_S)
            self.write("backlog", {"text": 'sum(backlog{site="z4"}) within 1', "where": []})
            from_us = now_us()
            time.sleep(5 * BEAT_S)
            self.journal.note("known", id="backlog", value=10 * len(busy), from_us=from_us)
        self.recover()


class Pages(Relapse):
    def run(self):
        self._spike()
        self._silence_one_of_two()
        self.recover()

    def _spike(self):
        """Bug 404. A server spikes at every other beat, and between them bystanders are silent."""
        for bystander in (f"z2-{n}" for n in range(5, 40, 5)):
            with self.pinning("load", {"z2-0": 9_990}):
                sleep_until(self.await_reports() + 900)
            with self.ordering([bystander], "cut", "mend"):
                sleep_until(self.await_reports() + 900)
        self.journal.note("spikes", alert="PageSpiky")

    def _silence_one_of_two(self):
        """Bugs 402 and 403. Of two servers at fault one dies and one recovers. The page outlasts a
        change of its query and a restart of the coordinators, and then one of Alertmanager."""
        with self.pinning("temperature", {"z1-0": 99}), ExitStack() as death:
            with self.pinning("temperature", {"z1-5": 99}):
                await_pages(self, "PageHot", 1, 1)
                from_us = now_us()
                time.sleep(2 * BEAT_S)
                death.enter_context(self.ordering(["z1-0"], "cut", "mend"))
                time.sleep(3 * BEAT_S)
            time.sleep(3 * BEAT_S)
            text = _PAGES["PageHot"].replace("tolerate", "within 0.5 tolerate")
            self.write("PageHot", {"text": text, "where": []})
            self.restart(self.coordinators)
            self.hold("dead culprit", nullcontext(), ["z1-0"], 4 * BEAT_S)
            self.journal.note("trouble", from_us=from_us)
            time.sleep(BEAT_S)  # So that the restart cannot fall on that span's last poll.
            self.cluster.restart_alertmanager()
            await_pages(self, "PageHot", 1, 1)
        await_pages(self, "PageHot", 0, 0)


class Strangers(Relapse):
    _UNFINISHED = 1500

    def run(self):
        self.harmless(self._leave_requests_unfinished)
        self._hold_the_status_ports()
        self._revoke_at_once()

    def _leave_requests_unfinished(self):
        """Bug 501. Each would take half a megabyte, and together more than the heap."""
        target = self.dice.choice(self.cluster.near_coordinators)
        head = f"GET /{'x' * 60_000} HTTP/1.1\r\n" + "".join(f"{n}:\r\n" for n in range(2700))
        with ExitStack() as held:
            for _ in range(self._UNFINISHED):
                with suppress(OSError):
                    connection = self.api.open(target)
                    held.callback(connection.close)
                    connection.send(head.encode())

    def _hold_the_status_ports(self):
        """Bug 503. Handshakes that never end must keep no member from rejoining."""
        victim, *others = self.dice.sample(MEMBERS, len(MEMBERS))
        addresses = [(self.network.address[member], _STATUS_PORT) for member in others]
        self.kill([victim], seconds=0.5)
        started_us = now_us()
        with ExitStack() as held:
            links = [held.enter_context(socket.create_connection(at)) for at in addresses]
            # The header of a long record, and then its first bytes.
            for byte in b"\x16\x03\x01\x3f\x00" + bytes(55):
                if self.cluster.is_up_to_date(victim):
                    break
                for link in links:
                    with suppress(OSError):
                        link.send(bytes([byte]))
                time.sleep(0.5)
        self.journal.note("rejoined", member=victim, started_us=started_us)
        self.cluster.await_catalog()

    def _revoke_at_once(self):
        """Bug 109."""
        names = self.cluster.doomed_tokens
        at_once(*(partial(self.cluster.run_keys, "revoke", f"audit-{name}") for name in names))
        time.sleep(2.5)
        for name in names:
            call = Api(self.cluster, self.journal, name).decide(self.dice, "GET", "/v1/settings")
            self.journal.note("attack", call=call, allowed=[401])


class BadDisks(Relapse):
    """One member starts on a bad folder, and then the others and all coordinators restart. Later
    the folder is emptied, as the documents say. The checks of writes judge the outcome."""

    def run(self):
        for spoil in (self._zero_a_block, self._take_another_catalogs):
            victim, *others = self.dice.sample(MEMBERS, len(MEMBERS))
            spoil(victim)
            self.cluster.start(victim)
            self.hold(spoil.__name__.replace("_", " ").strip(), nullcontext(), [victim], 6)
            self.kill(others + self.coordinators, seconds=0.5)
            self.hold("bad disk", nullcontext(), [victim], 8)
            self.cluster.await_exit(victim, 0)
            shutil.rmtree(self.cluster.disk(victim))
            self.cluster.start(victim)
            self.cluster.await_catalog()
            self.settle()

    def _zero_a_block(self, victim):
        """Bug 104. The restart begins a new log, so that the hole is in an earlier one."""
        logs = list(self.cluster.disk(victim).rglob("log.*"))
        self.kill([victim], seconds=0.5)
        self.cluster.await_catalog()
        time.sleep(2)
        self.cluster.kill(victim)
        newest = max(logs, key=lambda log: int(log.suffix[1:], 16))
        with open(newest, "r+b") as log:
            log.seek(len(log.read().rstrip(b"\0")) // 2)
            log.write(bytes(4096))

    def _take_another_catalogs(self, victim):
        """Bug 108. It has had more elections than this one."""
        folder = self.cluster.disk(victim)
        (epoch,) = folder.rglob("currentEpoch")
        other = self.cluster.run_lone_catalog(victim, starts=int(epoch.read_text()) + 2)
        self.cluster.kill(victim)
        shutil.rmtree(folder)
        other.rename(folder)


def run(cluster, seed):
    for drill in (LateWrites, Members, Pages, Strangers, BadDisks):
        drill(cluster, seed).run()
