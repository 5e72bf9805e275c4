#!/usr/bin/env python3
"""Loads windows.yml into Leeway and a real Prometheus, which share exporters and an Alertmanager.

Its rules have subqueries, and windows over recorded names and over ALERTS. One site's errors rise,
fall to a level that only an alert which has fired still minds, and end. The other site is at that
level throughout. Leeway must send the same alerts as Prometheus, each beginning and ending within
10 s of its twin, and no others. The test uses only loopback, takes about two minutes, and leaves
nothing running.
"""

from __future__ import annotations

import threading
import time
from pathlib import Path

from alertmanager import Alertmanager, Page
from compare import start_agent
from deploy import REQUESTS_PER_S, Application
from leeway import Client
from processes import Cluster, Processes, free_ports, run_in_temporary_folder
from rules import MOST_APART_S, await_exporters, start_prometheus

RULES = Path(__file__).resolve().with_name("windows.yml")
SITES = ["ams", "ams", "lon"]
ALERTS = ["SiteErrors", "BudgetSpent", "BudgetBurning", "TrafficFell"]


class Shop(Application):
    """An application whose share of failures can be changed without resetting its counters."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._share = self._total = self._failed = 0.0
        self._counted_s = time.monotonic()
        super().__init__()

    def fail(self, share: float) -> None:
        self.page()
        self._share = share

    def page(self) -> str:
        with self._lock:
            before_s, self._counted_s = self._counted_s, time.monotonic()
            requests = REQUESTS_PER_S * (self._counted_s - before_s)
            self._total += requests
            self._failed += requests * self._share
            return (f'requests_total{{code="200"}} {self._total - self._failed}\n'
                    f'requests_total{{code="500"}} {self._failed}\n')


class Server:
    def __init__(self, processes: Processes, number: int, relay_port: int) -> None:
        self.shop = Shop()
        self.labels = {"instance": f"web-{number}", "region": "eu", "site": SITES[number]}
        self.jobs = {"shop": self.shop.server.server_port}
        start_agent(processes, relay_port, self.labels, self.jobs)


def await_verdicts(cluster: Cluster, alertmanager: Alertmanager) -> None:
    client = Client([cluster.url], timeout_s=120)
    alertmanager.follow_until(lambda: all(client.answer(id).alert == "clear" for id in ALERTS))


def make_trouble(servers: list[Server], alertmanager: Alertmanager) -> None:
    def until_both_have(step: str, shares: dict[str, float], *names: str) -> None:
        print(f"{alertmanager.now_s():6.1f} s: {step}", flush=True)
        for server in servers:
            server.shop.fail(shares.get(server.labels["site"], 0))
        alertmanager.follow_until(lambda: alertmanager.active("prometheus") == sorted(names))
        alertmanager.follow_until(lambda: alertmanager.active("leeway") == sorted(names))

    until_both_have("an incident", {"ams": 0.6, "lon": 0.08},
                    "SiteErrors", "BudgetSpent", "BudgetBurning")
    alertmanager.follow(MOST_APART_S)
    until_both_have("it eases", {"ams": 0.06, "lon": 0.06}, "SiteErrors", "BudgetSpent")
    # The incident leaves the alert's windows, and then only its lower threshold keeps it firing.
    alertmanager.follow(3 * MOST_APART_S)
    until_both_have("it ends", {})


def compare(pages: list[Page]) -> None:
    by_labels = sorted(pages, key=lambda page: sorted(page.labels.items()))
    ours = [page for page in by_labels if page.monitor == "leeway"]
    theirs = [page for page in by_labels if page.monitor == "prometheus"]
    assert len(ours) == len(theirs) == 3, pages
    for own, twin in zip(ours, theirs):
        assert (own.labels, own.summary) == (twin.labels, twin.summary), (own, twin)
        assert own.end_s and twin.end_s, (own, twin)
        lags = [own.start_s - twin.start_s, own.end_s - twin.end_s]
        print(" and ".join(f"{lag:+.1f} s" for lag in lags), own.labels)
        assert max(abs(lag) for lag in lags) <= MOST_APART_S, (own, twin)


def run(processes: Processes) -> None:
    alertmanager = Alertmanager(processes, *free_ports(1))
    cluster = Cluster(processes, f"--alertmanager=http://{alertmanager.address}")
    servers = [Server(processes, number, cluster.relay_port) for number in range(len(SITES))]
    await_exporters(cluster, len(servers))
    start_prometheus(processes, servers, alertmanager.address, RULES)
    cluster.command("apply", str(RULES))
    await_verdicts(cluster, alertmanager)
    make_trouble(servers, alertmanager)
    compare(alertmanager.pages)


if __name__ == "__main__":
    run_in_temporary_folder(run)
