"""The queries and clients of the cluster that has series.

Its coordinators share the queries, and one answers another's only for its own clients. So each
watcher takes a part of them, and reads are rare enough to find a coordinator unprepared.
"""

import itertools
import json
import time
import urllib.request
from functools import partial

from . import workload
from .clients import watch_machine, watch_one
from .journal import now_us

WINDOW_S = 5
# verdict/shapes.py has the true value of each.
SHAPES = {
    "total": "sum(sessions{SELECTOR}) within 5%",
    "by_customer": "sum by (customer) (sessions{SELECTOR}) within 5%",
    "max_by_site": "max by (site) (sessions{SELECTOR}) within 5%",
    "busy": "count(sessions{SELECTOR} > 50) within 1",
    "top": "topk(3, sum by (customer) (sessions{SELECTOR})) within 5%",
    "busiest": "max(sum by (customer) (sessions{SELECTOR})) within 5%",
    "all_but_max": "sum(sessions{SELECTOR}) - max(sessions{SELECTOR}) within 5%",
    "share": "sum by (customer) (sessions{SELECTOR}) / scalar(sum(sessions{SELECTOR})) within 5%",
    "error_share": 'sum(rate(requests_total{code="500",SELECTOR}[5s]))'
    " / sum(rate(requests_total{SELECTOR}[5s])) * 100 within 5%",
    "latency": "histogram_quantile(0.9, sum by (le) (rate(latency_bucket{SELECTOR}[5s])))"
    " within 5%",
}
# Each fires for a zone, or for its culprit, while the zone has an incident.
ALERTS = {
    "Hot": {"text": "max by (site) (temperature) > 97"},
    "Backlog": {"text": "max by (site) (backlog) > 5"},
    "LastingBacklog": {"text": "max by (site) (backlog) > 5 for 3s", "for_s": 3},
    "ServerBacklog": {"text": "backlog > 5"},
}
_SERIES_IDS = {f"{shape}{n}": shape for shape in SHAPES for n in range(6)}
_GAUGE_IDS = [f"steady{n}" for n in range(42)]
_STEADY_IDS = [*_SERIES_IDS, *_GAUGE_IDS]
_LABELLED_IDS = [f"labelled{n}" for n in range(20)]
_FIELDS = ("labels", "annotations", "startsAt")
_CHANGING_IDS = [f"changing{n}" for n in range(10)]


def steady_queries(dice):
    queries = {id: _series_query(shape, dice) for id, shape in _SERIES_IDS.items()}
    queries |= {id: workload.random_query(dice) for id in _GAUGE_IDS}
    return queries | {id: alert | _metadata(dice) for id, alert in ALERTS.items()}


def _series_query(shape, dice):
    return query_of(shape, workload.random_selector(dice))


def query_of(shape: str, where: list) -> dict:
    text = SHAPES[shape].replace("SELECTOR", workload.selector_of(where)).replace(",}", "}")
    return {"shape": shape, "where": where, "text": text}


def _metadata(dice):
    return {
        "labels": {"team": f"t{dice.getrandbits(32)}", "severity": dice.choice(["page", "mail"])},
        "annotations": {"runbook": f'see "page {dice.getrandbits(32)}"\nand \u00a72'},
    }


def watched_ids(coordinators):
    return {c: _STEADY_IDS[n :: len(coordinators)] for n, c in enumerate(coordinators)}


def cast_for(watched):
    cast = [(partial(watch_one, ids=ids), f"watcher-{c}", "read") for c, ids in watched.items()]
    cast += [(read_anywhere, f"reader{n}", "read") for n in range(4)]
    cast += [(relabel, "labeller", "write"), (reshape, "reshaper", "write")]
    cast += [(watch_roaming, "roamer", "read"), (read_status, "status", "read")]
    return cast + [(read_alertmanager, "pager", "read"), (watch_machine, "machine", "read")]


def relabel(actor, over):
    """Most of its puts change only labels and annotations. Its alerts never fire."""
    alert = {"kind": "max", "metric": "temperature", "where": [], "alert_above": 1000}
    standing = {}
    while not over.wait(0.15):
        id = actor.dice.choice(_LABELLED_IDS)
        if id not in standing or actor.dice.random() < 0.3:
            standing[id] = workload.with_new_bound(alert, actor.dice)
        actor.write(id, standing[id] | _metadata(actor.dice))


def reshape(actor, over):
    """Keeps changing which servers must evaluate what."""
    while not over.wait(1):
        query = _series_query(actor.dice.choice(list(SHAPES)), actor.dice)
        # With a new tolerance, since the checks expect each put to make a revision.
        query["text"] += f" tolerate {actor.dice.randrange(1, 10**6)} missing"
        actor.write(actor.dice.choice(_CHANGING_IDS), query)


def read_anywhere(actor, over):
    while not over.wait(0.2):
        one = f"/v1/queries/{actor.dice.choice(_STEADY_IDS + _CHANGING_IDS)}"
        paths = ["/v1/queries", f"/v1/queries/{actor.dice.choice(_LABELLED_IDS)}"]
        paths += [f"{one}/answer", f"{one}/answer?fresh=true"]
        path = actor.dice.choices(paths, [2, 3, 6, 2])[0]
        actor.api.call(actor.dice.choice(actor.coordinators), "GET", path, timeout_s=4)


def watch_roaming(actor, over):
    """Takes a few queries to coordinators that were not answering them."""
    ids = actor.dice.sample(_STEADY_IDS, 8) + _CHANGING_IDS
    last_id = None
    while not over.wait(0.05):
        coordinator = actor.dice.choice(actor.coordinators)
        until_s = time.monotonic() + actor.dice.uniform(1, 6)
        for name, data, last_id in actor.api.events(coordinator, 0.8, last_id, ids):
            actor.journal.note(name, data=data, stream=0, to=coordinator)
            if time.monotonic() > until_s:
                break


def read_status(actor, over):
    for coordinator in itertools.cycle(actor.coordinators):
        if over.wait(0.4):
            return
        actor.api.call(coordinator, "GET", "/v1/status")


def read_alertmanager(actor, over):
    while not over.wait(0.1):
        active_alerts(actor)


def active_alerts(actor):
    """Asks Alertmanager, and records its reply."""
    sent_us = now_us()
    with urllib.request.urlopen(actor.cluster.alertmanager + "/api/v2/alerts") as reply:
        alerts = [{field: alert[field] for field in _FIELDS} for alert in json.load(reply)]
    actor.journal.note("alerts", sent_us=sent_us, alerts=alerts)
    return alerts
