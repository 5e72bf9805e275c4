"""An upgrade from an older build, and a restore after the loss of the whole catalog. Both follow
the manual's steps."""

import json
import shutil
import time
from functools import partial
from pathlib import Path
from typing import Any

from . import guests, lives, workload
from .clients import Load
from .cluster import ALL_RELAYS, MEMBERS
from .daemons import await_pages
from .drills import BEAT_S
from .faults import each
from .journal import now_us
from .lives import KEPT, TEAMS, WEIGHINGS, Lives, LivingCluster
from .thieves import at_once

_CULPRIT, *_OTHERS = KEPT


class MovingCluster(LivingCluster):
    """Every process is of the old build, but for those that start after `install`."""

    def __init__(self, repository: Path, folder: Path, *arguments: Any) -> None:
        super().__init__(folder / "old", folder, *arguments)
        self._new_classpath = self._install(repository, "new-lib")

    def install(self) -> None:
        self._java[-1] = self._new_classpath


def prepare(cluster: MovingCluster) -> None:
    """Its servers need nothing before the cluster starts."""


def _cast(coordinators: list[str], stops_for_a_restore: bool) -> list[Any]:
    cast = guests.cast_for(coordinators, [*WEIGHINGS, "depths", "bridged", "usual"])
    cast += lives.EXPORTERS
    return [one for one in cast if one[1].startswith(("writer", "lister")) == stops_for_a_restore]


def cast_for(coordinators: list[str]) -> list[Any]:
    return _cast(coordinators, stops_for_a_restore=False)


def run(cluster: MovingCluster, seed: int) -> None:
    Moves(cluster, seed).run()


class Moves(Lives):
    """One server pages and then dies. It must stay missing, and its page open, through both."""

    def run(self) -> None:
        clients = self._start_clients()
        self._start()
        with self.deep(_CULPRIT):
            await_pages(self, "PageDeep", 1, 1)
            from_us = now_us()
            time.sleep(lives.WINDOW_S)
            self.crash(_CULPRIT)
        self._upgrade()
        clients.stop()
        self._restore()
        clients = self._start_clients()
        time.sleep(6 * BEAT_S)
        self.journal.note("trouble", from_us=from_us)
        self.begin(_CULPRIT, TEAMS[1])
        await_pages(self, "PageDeep", 0, 0)
        self.expect_bounded([*WEIGHINGS, "bridged", "roomy-sum"], "the restore")
        clients.stop()

    def _start_clients(self) -> Load:
        cast = _cast(self.coordinators, stops_for_a_restore=True)
        return Load(self.cluster, self.dice.getrandbits(32), cast)

    def _start(self) -> None:
        self.api.insist(self.dice, "PUT", "/v1/metrics/mass", lives.MASS)
        at_once(*(partial(self.begin, id, TEAMS[n % 2]) for n, id in enumerate(KEPT)))
        for id, query in WEIGHINGS.items():
            self.write(id, query)
        self.put("depths", f"{lives.DEPTHS} within 1% {lives.TOLERANT}")
        self.write("usual", workload.without_intruders(workload.FIXED_QUERIES["roomy-sum"]))
        others = f'rack="living", instance!="{_CULPRIT}"'
        self.put("bridged", f"avg(rate(work_total{{{others}}}[{lives.WINDOW_S}s])) within 5%")
        self.put("PageDeep", 'max(depth{rack="living"}) > 500 tolerate 1 missing')

    def _upgrade(self) -> None:
        """The usual servers keep their old agents to the end."""
        self.cluster.install()
        self.kill(self.coordinators + ALL_RELAYS, seconds=0.5)
        self.settle()
        self.expect_bounded(["usual"], "the upgrade of coordinators and relays")
        for id in _OTHERS:
            self.stop(id)
            self.begin(id, TEAMS[KEPT.index(id) % 2])
        self.expect_bounded(["bridged"], "the upgrade of agents")
        for member in MEMBERS:
            self.kill([member], seconds=0.5)
            self.cluster.await_catalog()
        self.settle()

    def _restore(self) -> None:
        """The coordinator that the command asks first is killed while the command runs."""
        before = self._back_up("before.json")
        with each(self.coordinators, self.cluster.kill, self.cluster.start):
            lost = each(MEMBERS, self._destroy, self.cluster.start)
            self.hold("the whole catalog lost", lost, MEMBERS, 0.5)
            self.cluster.await_catalog()
        self.settle()
        restore = partial(self.cluster.operate, "restore", self.cluster.disk("before.json"))
        at_once(restore, self._interrupt)
        self.settle()
        self.journal.note("restored", before=before, after=self._back_up("after.json"))

    def _destroy(self, member: str) -> None:
        self.cluster.kill(member)
        shutil.rmtree(self.cluster.disk(member))

    def _interrupt(self) -> None:
        time.sleep(self.dice.uniform(1, 3))
        self.kill(self.coordinators[:1])

    def _back_up(self, name: str) -> dict[str, Any]:
        self.cluster.operate("backup", self.cluster.disk(name))
        return json.loads(self.cluster.disk(name).read_text())
