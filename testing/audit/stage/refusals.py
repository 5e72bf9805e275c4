"""Puts and deletes that are refused, in each way that they can be."""

import multiprocessing
from contextlib import contextmanager

from .api import Api
from .cluster import WEST, wait_until
from .drills import Drill
from .workload import random_query

_GOOD = {"query": "max(load) within 100"}
_BAD = [
    {"query": "max(load) within"},
    {"query": "sum(rate(sum(load)[1h:1m])) within 100"},
    {**_GOOD, "unknown": 1},
    {"query": _GOOD["query"] + " " * (128 << 10)},
]
_FLOODERS = 3
# Twice as many as may wait. How long they take to send depends on the machine.
_MOST_REQUESTS = 40_000


class RefusedWrites(Drill):
    def run(self):
        self.write("kept", random_query(self.dice))
        # One that is near the clients, or the flood would take minutes.
        coordinator = self.dice.choice([c for c in self.coordinators if c not in WEST])
        for body in _BAD:
            self._try_puts(self.api, coordinator, body)
        for role in ("forged", "read"):
            self._try_puts(Api(self.cluster, self.journal, role), coordinator, _GOOD)
        self.hold("overloaded", self._overload(coordinator), [coordinator], 0.5)
        self.settle()

    @contextmanager
    def _overload(self, coordinator):
        """A good write is refused only when 20,000 requests are waiting for the coordinator's
        thread. That is let go afterwards, with a working catalog, to make whatever it was given."""
        with self.cluster.stuck(coordinator):
            self._flood(coordinator)
            self._try_puts(self.api, coordinator, _GOOD)
            self._try(self.api, coordinator, "DELETE", "kept")
            yield

    def _flood(self, coordinator):
        context = multiprocessing.get_context("fork")
        full, sent = context.Event(), context.Value("i")

        def flood():
            while not full.is_set():
                self.api.abandon(coordinator, "/v1/settings")
                with sent.get_lock():
                    sent.value += 1

        def is_full():
            self.journal.note("flood", requests=sent.value)
            if sent.value > _MOST_REQUESTS:
                raise RuntimeError(f"{coordinator} has refused none of {sent.value} requests")
            return self.api.call(coordinator, "GET", "/v1/settings", timeout_s=0.3)["status"] == 503

        flooders = [context.Process(target=flood, daemon=True) for _ in range(_FLOODERS)]
        for flooder in flooders:
            flooder.start()
        wait_until(is_full, f"{coordinator} to refuse requests", limit_s=240)
        full.set()
        for flooder in flooders:
            flooder.join()

    def _try_puts(self, api, coordinator, body):
        for id in ("kept", "never-put"):
            self._try(api, coordinator, "PUT", id, body)

    def _try(self, api, coordinator, method, id, body=None):
        call = api.call(coordinator, method, f"/v1/queries/{id}", body, timeout_s=5)
        code = call.get("reply", {}).get("error", {}).get("code")
        if code not in (None, "uncertain"):
            self.journal.note("refused write", id=id, method=method, code=code)
