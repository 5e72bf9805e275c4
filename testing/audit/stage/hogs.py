"""One credential tries to take the time or the memory that the other clients need."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import quote

from . import workload
from .api import Api
from .cluster import wait_until
from .daemons import await_pages
from .drills import BEAT_S, RECOVERY_S, Drill
from .journal import now_us

_CANARY = "z1-0"
_TEN_SERVERS = 'instance=~"z2-[0-9]"'


def _nest(inside, depth, replacement, pattern):
    return "label_replace(" * depth + inside + f', "x", "{replacement}", "x", "{pattern}")' * depth


def _nests(inside, outside, depths, length):
    """A label that keeps growing, and a long one under costly patterns."""
    short, long = (_nest(inside, 1, "a" * n, "") for n in (1, length // 16))
    for depth in depths:
        room = min(380, length // 2 // depth)
        yield outside.format(_nest(short, depth, "$1" * (length // 3 // depth), "(.*)"))
        yield outside.format(_nest(long, depth, "$1", "(" + ".*" * (room // 3) + ")"))
        groups = room // 6
        yield outside.format(_nest(long, depth, "$1", "(" * groups + "a?" + ")*" * groups))


# A query may have 100 parts, and 1,000 characters inside an aggregate. One depth is beyond that.
_NESTS = [
    *_nests(f"sum by (instance) (load{{{_TEN_SERVERS}}})", "{} within 1", (3, 17, 40), 15_000),
    *_nests("sum by (instance, customer) (sessions)", "count({}) > 0", (3, 17), 15_000),
    *_nests(f"sessions{{{_TEN_SERVERS}}}", "sum by (x) ({}) within 1", (2, 6), 700),
]
# Each is cheap enough alone to be accepted, if any is.
_SWARM = [
    _nest(_nest("sum by (instance) (load)", 1, "a" * n, ""), 3, "$1", "(.*.*.*.*)") + " within 1"
    for n in range(40, 100)
]
_WORDY_ALERT = {
    "query": _nest("max by (instance) (load)", 1, "a" * 900, "") + " > 0",
    "annotations": {"summary": "{{ $labels.x }}" * 60},
}
_PATTERNS = ["(?i)" + "|".join([r"\\PL"] * 90), "|".join([r"\\PL"] * 90), r"[\\pL\\pN]{30}"]


def _costly_reads():
    for pattern in _PATTERNS:
        for count in (1, 30):
            selector = ",".join(f'instance!~"{pattern}{n}"' for n in range(count))
            yield "POST", "/v1/explain", {"query": f"sum(load{{{selector}}}) within 1"}
        yield "GET", "/api/v1/query?query=" + quote(f'{{query!~"{pattern}",query=~".+"}}'), None
    for nest in _NESTS[:6]:
        yield "POST", "/v1/explain", {"query": nest}


_NOISE = 'noise{rack="loot"}'
_ORDINARY_QUERIES = [f"{_NOISE} > 0", f"{_NOISE} within 1", f"topk(100, {_NOISE}) within 1"]
# Of each hostile agent: its series, their labels, and whether they are new each time.
_NOISES = [(1, 3000, False), (1, 1000, True), (25, 55, True), (500, 1, True)]


class Hogs(Drill):
    """During each attack an alert must start and end, and an admin deletes what is to blame."""

    def run(self):
        alert = {"kind": "max", "metric": "temperature", "alert_above": 97}
        alert |= {"where": [["id", "=", _CANARY]], "within": 1, "relative": False}
        self.write("PageCanary", alert)
        self._writer = Api(self.cluster, self.journal, "stolen-write")
        self.harmless(self._explain)
        self.harmless(self._report_labels)
        self.harmless(self._put_nests)
        time.sleep(BEAT_S)  # So that the kill cannot fall on the last beat of that attack.
        self.kill(self.coordinators, seconds=0.5)
        self.settle()
        time.sleep(RECOVERY_S - BEAT_S)
        self.harmless(self._keep_nests)

    def _explain(self):
        reader = Api(self.cluster, self.journal, "stolen-read")
        with self._repeating(reader, list(_costly_reads())):
            self._carry_on()

    def _report_labels(self):
        ids = self._put(self.api, [{"query": text} for text in _ORDINARY_QUERIES])
        before = self._sources()

        def hogs_report():
            time.sleep(12)
            self._carry_on()
            self._delete(ids)

        with self.cluster.hogs(self.dice.choice(workload.ZONES), _NOISES) as hogs:
            wait_until(lambda: self._sources() == before + len(_NOISES), "the hogs to enrol")
            time.sleep(2 * BEAT_S)  # Their enrolment takes effect.
            self.harmless(hogs_report)
        self.retire_guests(hogs)
        return hogs

    def _sources(self):
        return self.api.insist(self.dice, "GET", "/v1/status")["sources"]

    def _put_nests(self):
        bodies = [_WORDY_ALERT, *({"query": text} for text in _NESTS + _SWARM)]
        self._nests = self._put(self._writer, bodies)
        self._carry_on()

    def _keep_nests(self):
        """The restarted coordinators have them still, and their owner goes on putting more."""
        puts = [("PUT", "/v1/queries/loot", {"query": text}) for text in _NESTS]
        with self._repeating(self._writer, puts):
            self._carry_on()
            self._delete(self._nests)
        self._delete(["loot"])

    def _carry_on(self):
        time.sleep(2 * BEAT_S)
        with self.pinning("temperature", {_CANARY: 99}):
            await_pages(self, "PageCanary", 1, 1)
        await_pages(self, "PageCanary", 0, 0)
        time.sleep(2 * BEAT_S)

    @contextmanager
    def _repeating(self, api, requests):
        """Sends them one at a time to each coordinator."""
        over = threading.Event()

        def repeat(coordinator):
            while not over.is_set():
                api.repeat(coordinator, self.dice.sample(requests, len(requests)), 2)

        with ThreadPoolExecutor(len(self.coordinators)) as threads:
            running = [threads.submit(repeat, coordinator) for coordinator in self.coordinators]
            try:
                yield
            finally:
                over.set()
            for each in running:
                each.result()

    def _put(self, api, bodies):
        """Returns the ids of those that were not refused."""

        def put(n, body):
            request = "PUT", f"/v1/queries/loot{n}", body
            call = api.decide(self.dice, *request, timeout_s=8, limit_s=20)
            self.journal.note("attack", call=call, allowed=[200, 400])
            return call["status"] != 400

        with ThreadPoolExecutor(4) as threads:
            accepted = list(threads.map(put, range(len(bodies)), bodies))
        return [f"loot{n}" for n, is_accepted in enumerate(accepted) if is_accepted]

    def _delete(self, ids):
        def delete(id):
            sent_us = now_us()
            request = "DELETE", f"/v1/queries/{id}"
            call = self.api.decide(self.dice, *request, timeout_s=8, limit_s=10)
            self.journal.note("delete", id=id, sent_us=sent_us, status=call["status"])

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(delete, ids))
