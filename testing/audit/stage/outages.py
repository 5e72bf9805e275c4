"""Lost disks of history, an outage of the catalog, a cut-off region, an overload and an evaluator
that hangs. The cluster has enough queries of series to share them among coordinators and threads.
"""

import itertools
import os
import random
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from . import series, workload
from .clients import Actor, watch_machine, watch_one
from .cluster import MEMBERS, WEST, WESTERN_ZONES, SeriesCluster
from .daemons import await_pages, watch_pages
from .drills import BEAT_S, RECOVERY_S, Drill
from .faults import each
from .journal import now_us

Query = dict[str, Any]

_EASTERN_ZONES = [zone for zone in workload.ZONES if zone not in WEST]
_SELECTORS: dict[str, list[list[str]]] = {
    "all": [],
    "east": [["site", "=~", "|".join(_EASTERN_ZONES)]],
    "west": [["site", "=~", "|".join(WESTERN_ZONES)]],
    "z3": [["site", "=", "z3"], ["pool", "!=", "p0"]],
}
# Every selector gives each of these shapes a value.
_SHAPES = ["total", "by_customer", "top", "error_share", "latency"]
_GAUGE_QUERIES = 4
# Coordinators share over 500 queries among themselves, and among their evaluators.
_IDLE_IDS = [f"ballast-idle{n}" for n in range(520)]
# With the others these stay under the 1,000 queries beyond which puts wait for spare time.
_HEAVY_IDS = [f"ballast-heavy{n}" for n in range(360)]
_CULPRITS = {"PageEast": "z1-1", "PageWest": "z3-1"}
_CHANGING_IDS = {"changing-east": "east", "changing-west": "west"}
_SPIKE = 99
_LASTING_CULPRIT, _WAIT_S = "z2-1", 30
_WINDOWS = {
    "recent-load": ("avg", "sum", "load", 20),
    "recent-heat": ("max", "max", "temperature", 20),
    "all-heat": ("max", "max", "temperature", 3600),
}
_STEP_S = 2
STEADY_IDS = [
    "roomy-sum",
    *(f"{name}-{part}" for name in _SELECTORS for part in [*_SHAPES, *range(_GAUGE_QUERIES)]),
]


def steady_queries(dice: random.Random) -> dict[str, Query]:
    queries: dict[str, Query] = {"roomy-sum": workload.FIXED_QUERIES["roomy-sum"]}
    for name, where in _SELECTORS.items():
        queries |= {f"{name}-{shape}": series.query_of(shape, where) for shape in _SHAPES}
        for n in range(_GAUGE_QUERIES):
            queries[f"{name}-{n}"] = workload.random_query(dice) | {"where": where}
    for id, server in _CULPRITS.items():
        where = [["site", "=", server[:2]]]
        alert = {"kind": "max", "metric": "temperature", "where": where, "alert_above": 97}
        queries[id] = alert | {"within": 1, "relative": False}
    lasting = f'max(temperature{{site="{_LASTING_CULPRIT[:2]}"}}) > 97 for {_WAIT_S}s'
    queries["PageLasting"] = {"text": lasting, "where": []}
    queries |= {id: _window(*parts) for id, parts in _WINDOWS.items()}
    return queries | {id: _changing(name, dice) for id, name in _CHANGING_IDS.items()}


def _window(function: str, kind: str, metric: str, length_s: int) -> Query:
    """One that is longer than the run goes by the steps that it has so far."""
    where = [["site", "=", "z1"]]
    steps = f"{kind}({metric}{{{workload.selector_of(where)}}})[{length_s}s:{_STEP_S}s]"
    is_partial = length_s > 60
    text = f"{function}_over_time({steps}) within 5% tolerate 1 missing"
    text += " allow partial windows" if is_partial else ""
    window = {"function": function, "length_s": length_s, "step_s": _STEP_S, "partial": is_partial}
    return {"text": text, "kind": kind, "metric": metric, "where": where, "window": window}


def _changing(name: str, dice: random.Random) -> Query:
    query = {"kind": "sum", "metric": "load", "where": _SELECTORS[name]}
    return workload.with_new_bound(query, dice)


def _heavy_text(number: int) -> str:
    """It is much work for a coordinator and none for an agent, since all share one sum."""
    groups = "sum by (rack, customer) (sessions)"
    summands = (f"ln(sqrt({groups} * {n} + {number}) + 1)" for n in range(1, 13))
    return f"sum({' + '.join(summands)}) within 50%"


def cast_for(coordinators: list[str]) -> list[Any]:
    watch = partial(watch_one, ids=[*STEADY_IDS, *_CULPRITS, *_WINDOWS, *_CHANGING_IDS])
    cast: list[Any] = [(watch, f"watcher-{c}", "read") for c in coordinators]
    cast += [(partial(_change, id), id, "write") for id in _CHANGING_IDS]
    cast += [(_read, f"reader-{c}", "read") for c in coordinators]
    cast += [(_back_up, "archivist", "admin")]
    return cast + [(watch_pages, "pager", "read"), (watch_machine, "machine", "read")]


def _change(id: str, actor: Actor, over: Event) -> None:
    while not over.wait(2):
        actor.write(id, _changing(_CHANGING_IDS[id], actor.dice))


def _back_up(actor: Actor, over: Event) -> None:
    while not over.wait(5):
        actor.api.call(actor.dice.choice(actor.coordinators), "GET", "/v1/backup", timeout_s=8)


def _read(actor: Actor, over: Event) -> None:
    coordinator = actor.name.removeprefix("reader-")
    actor.stay_with(coordinator)
    while not over.wait(0.7):
        one = f"/v1/queries/{actor.dice.choice([*STEADY_IDS, *_CHANGING_IDS])}"
        actor.api.call(coordinator, "GET", actor.dice.choice([one, f"{one}/answer"]), timeout_s=8)


class OutageCluster(SeriesCluster):
    @contextmanager
    def on_one_core(self, hosts: list[str]) -> Iterator[None]:
        """This leaves the other processes their time, on a machine of any size."""
        cores = os.sched_getaffinity(0)
        self._confine(hosts, {random.choice(sorted(cores))})
        yield
        self._confine(hosts, cores)

    def _confine(self, hosts: list[str], cores: set[int]) -> None:
        for host in hosts:
            for thread in Path(f"/proc/{self._running(host).pid}/task").iterdir():
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)

    def destroy(self, coordinator: str) -> None:
        self.kill(coordinator)
        shutil.rmtree(self.disk(coordinator))

    def has_an_evaluator(self, coordinator: str) -> bool:
        return "Starting evaluator 1 " in self._said(coordinator)


class Outages(Drill):
    _BATCH = 20
    _KEPT_HEAVY = 5

    def run(self) -> None:
        self._put_idle_queries()
        with self.pinning("temperature", {_LASTING_CULPRIT: _SPIKE}):
            time.sleep(RECOVERY_S)
        self.harmless(self._calm)
        self._lose_disks()
        self._lose_the_catalog()
        self._cut_off_the_west()
        self._overload()
        self._hang_an_evaluator()
        self._read_histories()

    def _calm(self) -> None:
        time.sleep(3 * BEAT_S)

    def _put_idle_queries(self) -> None:
        def put(id: str, shape: str) -> None:
            query = series.query_of(shape, workload.random_selector(self.dice))
            self._insist("PUT", f"/v1/queries/{id}", workload.body_of(query))

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(put, _IDLE_IDS, itertools.cycle(series.SHAPES)))

    def _insist(self, *request: Any) -> Any:
        near = self.cluster.near_coordinators
        return self.api.insist(self.dice, *request, among=near, timeout_s=5)

    @contextmanager
    def _paging(self, page: str) -> Iterator[None]:
        with self.pinning("temperature", {_CULPRITS[page]: _SPIKE}):
            await_pages(self, page, 1, 1)
            yield

    def _lose_disks(self) -> None:
        """Two coordinators lose theirs in turn, after a spike and during a long wait, which must
        not count the trouble before the calm. Then all are down for a while."""
        with self._paging("PageEast"):
            self.hold("spike", nullcontext(), [], 2 * BEAT_S, harms_only={}, spike=_SPIKE)
        await_pages(self, "Page", 0, 0)
        self.journal.note("wait", page="PageLasting", for_s=_WAIT_S)
        with self.pinning("temperature", {_LASTING_CULPRIT: _SPIKE}):
            for victim in self.dice.sample(self.coordinators, 2):
                lost = each([victim], self.cluster.destroy, self.cluster.start)
                self.hold("kill", lost, [victim], 3, lost_disk=True)
                time.sleep(RECOVERY_S + BEAT_S)
                self._read_histories()
            await_pages(self, "PageLasting", 1, 1)
        self.kill(self.coordinators, seconds=4)
        self.settle()
        time.sleep(RECOVERY_S)

    def _read_histories(self) -> None:
        for coordinator, resolution in itertools.product(self.coordinators, ("beat", "minute")):
            path = f"/v1/queries/roomy-sum/history?resolution={resolution}"
            self.api.call(coordinator, "GET", path, timeout_s=8)

    def _lose_the_catalog(self) -> None:
        """Meanwhile a page opens, a server dies and returns, and a new one starts."""
        silent, joiner = self.dice.choice(sorted(workload.servers())), "z2-75"
        with each(MEMBERS, self.cluster.kill, self.cluster.start):
            self.hold("no catalog", nullcontext(), MEMBERS, 8, no_quorum=True, harms_only={})
            with self._paging("PageWest"):
                cut = self.ordering([silent], "cut", "mend")
                self.hold("cut", cut, [silent], 5, harms_only={silent: "source_silent"})
                time.sleep(2 * BEAT_S)
            self.cluster.tell("start", joiner)
            self.hold("no catalog", nullcontext(), MEMBERS, 12, no_quorum=True, joiner=joiner)
        self.cluster.await_catalog()
        self.settle()
        await_pages(self, "Page", 0, 0)

    def _cut_off_the_west(self) -> None:
        """Each side pages for its own server. Clients still reach both, as each side's would."""
        east = [host for host in self.cluster.hosts if host not in WEST]
        silenced = [id for id in workload.servers() if id[:2] in WESTERN_ZONES]
        marks = {"unconfirmed": True, "witnessed": WESTERN_ZONES, "silenced": silenced}
        with ThreadPoolExecutor(1) as threads:
            cut = threads.submit(self.cut, WEST, east, seconds=30, alone=True, **marks)
            time.sleep(3 * BEAT_S)
            with self._paging("PageWest"), self._paging("PageEast"):
                cut.result()
        time.sleep(12)
        await_pages(self, "Page", 0, 0)

    def _overload(self) -> None:
        """The coordinators share one core, and are given costly queries until they shed some."""
        with self.cluster.on_one_core(self.coordinators):
            times = dict.fromkeys(("began_us", "from_us"), now_us())
            heavy = self._put_until_some_are_shed()
            with self._paging("PageEast"):
                for id in heavy[-self._BATCH :]:
                    self._count_the_shed()
                    self.api.call(self.coordinators[0], "GET", f"/v1/queries/{id}/answer")
                    time.sleep(0.3)
            await_pages(self, "Page", 0, 0)
            with ThreadPoolExecutor(8) as threads:
                paths = [f"/v1/queries/{id}" for id in heavy[: -self._KEPT_HEAVY]]
                list(threads.map(partial(self._insist, "DELETE"), paths))
        self.journal.note("fault", name="overload", hosts=self.coordinators, **times)
        time.sleep(RECOVERY_S)
        for id in heavy[-self._KEPT_HEAVY :]:
            self._count_the_shed()
            self._insist("GET", f"/v1/queries/{id}/answer")

    def _put_until_some_are_shed(self) -> list[str]:
        """A put is refused once some are shed, and each is tried for only a moment."""

        def put(number: int) -> bool:
            request = "PUT", f"/v1/queries/{_HEAVY_IDS[number]}", {"query": _heavy_text(number)}
            near = self.cluster.near_coordinators
            call = self.api.decide(self.dice, *request, among=near, timeout_s=10, limit_s=0)
            if call["status"] not in (0, 200, 503):
                raise RuntimeError(f"a costly query was refused: {call['reply']}")
            return bool(call["status"] == 200)

        heavy: list[str] = []
        with ThreadPoolExecutor(4) as threads:
            for first in range(0, len(_HEAVY_IDS), self._BATCH):
                numbers = range(first, first + self._BATCH)
                made = itertools.compress(numbers, threads.map(put, numbers))
                heavy += [_HEAVY_IDS[number] for number in made]
                time.sleep(2 * BEAT_S)
                if self._count_the_shed():
                    return heavy
        raise RuntimeError(f"{len(heavy)} costly queries did not overload the coordinators")

    def _count_the_shed(self) -> int:
        return sum(self._insist("GET", "/v1/status")["load"]["shed"].values())

    def _hang_an_evaluator(self) -> None:
        victim = self.dice.choice(self.coordinators)
        if not all(map(self.cluster.has_an_evaluator, self.coordinators)):
            raise RuntimeError("some coordinator has started no evaluator")
        stuck = self.cluster.stuck(victim, "evaluator-")
        self.hold("hung evaluator", stuck, [victim], 8 * BEAT_S)
