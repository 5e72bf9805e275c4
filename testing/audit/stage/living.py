"""A fleet that keeps changing, with a rule file and questions, in a calm and then in the storm."""

import time
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from . import guests, lives, workload
from .clients import Actor
from .cluster import wait_until
from .daemons import await_pages
from .drills import BEAT_S, RECOVERY_S
from .journal import now_us
from .lives import AUTOSCALED, KEPT, TEAMS, WEIGHINGS, Lives, LivingCluster
from .storm import Storm
from .thieves import at_once

_RULES = ["PageSilent", "PageTarget", "deepest", "PageDeep", "rates", "heard"]
# One server stays in the second team, so that no weighing is ever empty.
*_CHANGING, _DEEP = KEPT


def prepare(cluster: LivingCluster) -> None:
    """Its servers need nothing before the cluster starts."""


def cast_for(coordinators: list[str]) -> list[Any]:
    cast = guests.cast_for(coordinators, [*WEIGHINGS, "rates", "heard", "depths", "bridged"])
    cast += [(ask, f"asker{n}", "read") for n in range(3)]
    return cast + lives.EXPORTERS + [(probe_readiness, "balancer", "read")]


def probe_readiness(actor: Actor, over: Event) -> None:
    """Asks the one daemon that never restarts, as a load balancer would."""
    while not over.wait(0.2):
        actor.journal.note("readiness", status=actor.cluster.readiness(_DEEP))


def ask(actor: Actor, over: Event) -> None:
    """A weighing is asked often enough to be kept. Each random question is new."""
    while not over.wait(0.3):
        query = workload.random_query(actor.dice)
        query.pop("every_ms", None)
        query["tolerate"] = {"count": 3}
        if actor.dice.random() < 0.4:
            query = actor.dice.choice(list(WEIGHINGS.values()))
        coordinator = actor.dice.choice(actor.coordinators)
        call = actor.api.call(coordinator, "POST", "/v1/ask", workload.body_of(query), timeout_s=20)
        actor.journal.note("question", query=query, **call)


def run(cluster: LivingCluster, seed: int) -> None:
    Living(cluster, seed).run()


class Living(Lives):
    def run(self) -> None:
        self._start()
        from_us, filled_s = now_us(), time.monotonic() + lives.WINDOW_S
        self._churn(AUTOSCALED[:4], KEPT[:1])
        time.sleep(max(0, filled_s - time.monotonic()))
        self.expect_bounded(list(WEIGHINGS), "churn")
        self._restart_from_checkpoints(KEPT[1])
        self.journal.note("calm", from_us=from_us)
        self._page_through_the_storm(_DEEP, *self.dice.sample(_CHANGING, len(_CHANGING)))
        self.expect_bounded([*WEIGHINGS, "heard"], "the storm")

    def _start(self) -> None:
        self.api.insist(self.dice, "PUT", "/v1/metrics/mass", lives.MASS)
        for id, query in WEIGHINGS.items():
            self.write(id, query)
        self.put("depths", f"{lives.DEPTHS} within 1% {lives.TOLERANT}")
        sent_us = now_us()
        self.cluster.operate("apply", Path(__file__).with_name("rules.yml"))
        for id in _RULES:
            reply = self.api.insist(self.dice, "GET", f"/v1/queries/{id}")
            query = {"text": reply["query"], "where": []}
            self.journal.note("write", id=id, query=query, sent_us=sent_us, reply=reply)
        at_once(*(partial(self.begin, id, TEAMS[id == _DEEP]) for id in KEPT))

    def _churn(self, autoscaled: list[str], kept: list[str], rounds: int = 1) -> None:
        at_once(
            *(partial(self._autoscale, autoscaled[n::2], n) for n in range(2)),
            *(partial(self._change_labels, id, rounds) for id in kept),
        )

    def _autoscale(self, ids: list[str], first: int) -> None:
        """Servers say goodbye and crash by turns."""
        for n, id in enumerate(ids, first):
            self.begin(id, self.dice.choice(TEAMS))
            time.sleep(self.dice.uniform(4, 16))
            if n % 2:
                self.stop(id)
            else:
                self.crash(id)
                self._linger()
                self.retire(id)

    def _change_labels(self, id: str, rounds: int) -> None:
        """It changes them by a reload, in a crash, in a clean restart and by a reload again."""
        for _ in range(rounds):
            self.relabel(id, TEAMS[1])
            for end, team in ((self.crash, TEAMS[0]), (self.stop, TEAMS[1])):
                self._linger()
                self.spike(id)
                end(id)
                self.begin(id, team)
            self._linger()
            self.relabel(id, TEAMS[0])
            self._linger()

    def _linger(self) -> None:
        time.sleep(self.dice.uniform(0, 3 * BEAT_S))

    def _restart_from_checkpoints(self, id: str) -> None:
        """A rate outlasts a clean restart, and fills again after a crash that loses a spike."""
        rate = f'sum(rate(work_total{{instance="{id}"}}[{lives.WINDOW_S}s])) within 5%'
        self.put("bridged", rate)
        self.stop(id)
        self.begin(id, TEAMS[0])
        self.expect_bounded(["bridged"], "a clean restart")
        checkpoint = self.cluster.disk(id) / "checkpoint"
        written_ns = checkpoint.stat().st_mtime_ns
        wait_until(lambda: checkpoint.stat().st_mtime_ns > written_ns, "a checkpoint")
        self.spike(id)
        self.crash(id)
        crashed_us = now_us()
        self.begin(id, TEAMS[0])
        self.journal.note("back from a crash", crashed_us=crashed_us)
        # The ten beats in which the rate is due end three beats after its window has filled.
        due_from_s = time.monotonic() + lives.WINDOW_S + 3 * BEAT_S - RECOVERY_S
        self.expect_bounded(list(WEIGHINGS), "a crash")
        time.sleep(max(0, due_from_s - time.monotonic()))
        self.expect_bounded(["bridged"], "a crash and a window")

    def _page_through_the_storm(self, deep: str, dead: str, *others: str) -> None:
        await_pages(self, "Page", 0, 0)
        with self.deep(deep):
            self.crash(dead)
            await_pages(self, f"PageDeep - {deep}", 1, 1)
            for name in ("PageSilent", "PageTarget"):
                await_pages(self, f"{name} {dead[:2]} {dead}", 1, 1)
            await_pages(self, "Page", 3, 3)
            from_us = now_us()
            storm = Storm(self.cluster, self.dice.getrandbits(32))
            at_once(storm.run, partial(self._churn, AUTOSCALED[4:], list(others), 2))
            self.settle()
            self.journal.note("trouble", from_us=from_us)
        # The storm may have kept a goodbye from every relay.
        for id in (dead, *AUTOSCALED[4:]):
            self.retire(id)
        await_pages(self, "Page", 0, 0)
