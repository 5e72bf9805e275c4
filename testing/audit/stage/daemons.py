"""The queries, clients and faults of the cluster that has real daemons."""

import json
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from functools import partial
from pathlib import Path
from urllib.parse import quote

from . import senders, workload
from .clients import RANDOM_IDS, watch_machine, watch_one, write
from .drills import BEAT_S, RECOVERY_S, Drill
from .faults import Lane, each
from .journal import now_us
from .storm import Storm

# By metric, the aggregates that are asked of it. verdict/inputs.py has the true values.
_PLAIN = {
    "cancelling": ["sum"],
    "clashing": ["sum", "max", "count"],
    "mangled": ["sum", "count"],
    "doubled": ["sum", "bottomk", "quantile"],
    "inflight": ["sum"],
    "page_clock": ["min"],
    "one": ["matched"],
    "plain": ["sum"],
    "job_tag": ["sum"],
    "pushed": ["sum", "count"],
    "push_clock": ["min"],
}
_RATES = ["glitchy_total", "patchy_total", "ticks", "cumulative_total", "deltas_total"]
# These are a mess even in a calm, so they need never be bounded.
_NEVER_CALM = ["dotted_name", "dotted_tag", "raw_tag", "dotted_attribute"]
_FORMS = {
    **{name: name + "({0})" for name in ("sum", "min", "max", "count")},
    "bottomk": "bottomk(1, {0})",
    "quantile": "quantile(0, {0})",
    "matched": "{0} / on (instance, job) {0}",
    "rate": "sum(rate({0}[10s]))",
    "average": "sum(avg_over_time({0}[10s]))",
}
_ASKED = [(metric, form) for metric, forms in _PLAIN.items() for form in forms]
_ASKED += [*((metric, "rate") for metric in _RATES), ("spiky", "average")]
_ASKED += [(metric, "sum") for metric in _NEVER_CALM]

_DISKS = 'disk_pct{pool="daemons"}'
_TOLERANT = "for 4s tolerate 1 missing"
# Each alert, and how many pages one server's five full disks make of it.
_DISK_ALERTS = {
    "PageEach": (f"{_DISKS} > 90", 5),
    "PageEachTolerant": (f"{_DISKS} > 90 {_TOLERANT}", 5),
    "PageMax": (f"max({_DISKS}) > 90 {_TOLERANT}", 1),
    "PageBySite": (f"max by (site) ({_DISKS}) > 90 {_TOLERANT}", 1),
    "PageByDisk": (f"max by (disk) ({_DISKS}) > 90 tolerate 1 missing", 5),
    "PageCount": (f"count({_DISKS} > 90) > 0 tolerate 25% missing", 1),
    "PageSum": (f"sum({_DISKS}) > 600 {_TOLERANT}", 1),
    "PageGauge": (f"max(fullest) > 90 {_TOLERANT}", 1),
}
FULLEST = {"unit": "%", "min": 0, "max": 100, "resolution": 0.01}
GAUGE_IDS = RANDOM_IDS[:42]
_READS = ["/v1/alerts", "/metrics", "/metrics/queries", "/v1/status", "/v1/queries/steady0"]
_READS += ["/v1/queries/steady1/history?limit=10", "/v1/queries/steady2/answer"]


def _input_query(zone, metric, form):
    """It has the two daemons of one zone."""
    where = [["rack", "=", f"{zone}d"]]
    text = _FORMS[form].format(f"{metric}{{{workload.selector_of(where)}}}")
    bound = " within 3" if metric.endswith("clock") else " within 5%"
    servers = [id for id in workload.daemons() if id.startswith(zone)]
    return {"input": metric, "form": form, "where": where, "servers": servers, "text": text + bound}


INPUT_QUERIES = {
    f"{zone}-{form}-{metric}": _input_query(zone, metric, form)
    for zone in workload.ZONES
    for metric, form in _ASKED
}
# Deltas are refused.
_NEVER_KNOWN = [*_NEVER_CALM, "deltas_total"]
CALM_IDS = [id for id, query in INPUT_QUERIES.items() if query["input"] not in _NEVER_KNOWN]


def steady_queries(dice):
    queries = {id: workload.random_query(dice) for id in GAUGE_IDS}
    return queries | INPUT_QUERIES | {id: {"text": text} for id, (text, _) in _DISK_ALERTS.items()}


def cast_for(coordinators):
    watch = partial(watch_one, ids=[*GAUGE_IDS, *INPUT_QUERIES, *_DISK_ALERTS])
    cast = [(watch, f"watcher-{c}", "read") for c in coordinators]
    cast += [(time_reads, f"reader-{c}", "read") for c in coordinators]
    cast += [(senders.send, f"senders-{id}", "read") for id in workload.daemons()]
    cast += [(write, "writer1", "write"), (watch_pages, "pager", "read")]
    return cast + [(watch_machine, "machine", "read")]


def time_reads(actor, over):
    coordinator = actor.name.removeprefix("reader-")
    actor.stay_with(coordinator)
    while not over.wait(0.25):
        actor.api.time(coordinator, actor.dice.choice(_READS))


def watch_pages(actor, over):
    while not over.wait(0.2):
        _pages(actor)


def _pages(actor):
    """Asks Alertmanager for the alerts named Page..., and records when each started."""
    sent_us = now_us()
    url = f"{actor.cluster.alertmanager}/api/v2/alerts?filter=" + quote('alertname=~"Page.*"')
    pages = {}
    # One that is restarting has none.
    with suppress(OSError), urllib.request.urlopen(url) as reply:
        pages = {_name_of(alert["labels"]): alert["startsAt"] for alert in json.load(reply)}
    actor.journal.note("pages", sent_us=sent_us, pages=pages)
    return pages


def _name_of(labels):
    return " ".join(labels.get(name, "-") for name in ("alertname", "site", "instance", "disk"))


def await_pages(drill, prefix, least, most):
    """Waits until Alertmanager has so many whose names begin so, or the time for that is over."""
    from_us = now_us()
    due_us = from_us + RECOVERY_S * 1_000_000
    while now_us() < due_us:
        if least <= sum(name.startswith(prefix) for name in _pages(drill)) <= most:
            break
        time.sleep(0.2)
    drill.journal.note("due", prefix=prefix, least=least, most=most, from_us=from_us, due_us=due_us)


class Daemons(Lane):
    gap_s = (1, 4)

    def episodes(self):
        faults = (self.kill, self.pause)
        return [partial(fault, [id]) for id in workload.daemons() for fault in faults]


class Trouble(Drill):
    """One server, the culprit, has five full disks throughout, and all inputs are a mess."""

    # A window, what the last mess leaves in it, and the time to forget a pushed series.
    _CLEARS_S = 28

    def run(self):
        everyone = list(workload.daemons())
        self._culprit, self._other = ([id] for id in self.dice.sample(everyone, 2))
        self.harmless(self._calm)
        with self._told("full", self._culprit):
            pages = sum(count for _, count in _DISK_ALERTS.values())
            await_pages(self, "Page", pages, pages)
            from_us = now_us()
            with self._told("mess", everyone):
                self._hide_the_culprit()
                self._storm()
            calm_s = time.monotonic() + self._CLEARS_S
            self.settle()
            self.journal.note("trouble", from_us=from_us)
        await_pages(self, "Page", 0, 0)
        time.sleep(max(0, calm_s - time.monotonic()))
        self.harmless(self._calm)

    def _calm(self):
        time.sleep(2 * BEAT_S)

    def _hide_the_culprit(self):
        dead = partial(each, self._culprit, self.cluster.kill, self.cluster.start)
        outage = partial(self._told, "outage", self._culprit)
        self.hold("outage", outage(), self._culprit, 3)
        time.sleep(4 * BEAT_S)
        for crowded in (self._other, self._culprit):
            with self._told("crowd", crowded):
                await_pages(self, f"PageEach - {crowded[0]} crowd", 90, 110)
                self._restart_coordinators("crowd", crowded)
        for name, fault in (("dead", dead), ("outage", outage)):
            with fault():
                self.hold(name, nullcontext(), self._culprit, 3 * BEAT_S)
                self._restart_coordinators(name, self._culprit)
            time.sleep(5 * BEAT_S)

    def _restart_coordinators(self, name, hosts):
        """The fault goes on until coordinators that never saw the alerts fire have judged them."""
        self.kill([self.owner_of(self._culprit[0][:2])], seconds=2)
        self.kill(self.coordinators, seconds=0.5)
        self.settle()
        self.hold(name, nullcontext(), hosts, 3 * BEAT_S)

    def _storm(self):
        seed = self.dice.getrandbits(32)
        with ThreadPoolExecutor(1) as threads:
            storm = threads.submit(Storm(self.cluster, seed).run)
            Daemons(self.cluster, seed).run()
            storm.result()

    def _told(self, order, daemons):
        return each([self.cluster.order_file(id, order) for id in daemons], Path.touch, Path.unlink)
