#!/usr/bin/env python3
"""Tries three kinds of trouble with inputs on real processes, with a real Alertmanager.

Every origin of a real HAProxy goes down, and Leeway must send the pages that Prometheus does.
Exporters that never answer must cost only their own metrics. A StatsD sender dies at fault, and its
pages must last until it is replaced on another server. It uses only loopback, takes about four
minutes, and leaves nothing running.
"""

from __future__ import annotations

import json
import socket
import threading
import time
from collections.abc import Callable
from urllib.request import urlopen

from alertmanager import Alertmanager
from compare import start_agent
from leeway import Client
from processes import LEEWAY, Cluster, Processes, free_ports, run_in_temporary_folder

ORIGINS = 2_000
DOWN = 'haproxy_server_status{job="edge",state="DOWN"} == 1'
SENDERS_RULES = ("depth > 100", "max(depth) > 100", "sum by (app) (depth) > 100")


class Site:
    def __init__(self, processes: Processes) -> None:
        self.processes = processes
        self.alertmanager = Alertmanager(processes, free_ports(1)[0])
        self.cluster = Cluster(processes, f"--alertmanager=http://{self.alertmanager.address}")
        self.client = Client([self.cluster.url], timeout_s=60)

    def start_agent(self, name: str, inputs: str) -> None:
        config = self.processes.folder / f"{name}.toml"
        relay = f"127.0.0.1:{self.cluster.relay_port}"
        config.write_text(f'id = "{name}"\nrelays = ["{relay}"]\n{inputs}')
        self.processes.start(name, LEEWAY, "agent", "--config", config)

    def start_haproxy(self, name: str, origins: int) -> int:
        """Returns the port of its metrics. Its origins are up until they are set down."""
        port, closed_port = free_ports(2)
        config = self.processes.folder / f"{name}.cfg"
        config.write_text("\n".join([
            "global", "nbthread 1", "maxconn 200", f"stats socket {config}.sock level admin",
            "defaults", "mode http", "timeout connect 1s", "timeout client 30s",
            "timeout server 30s", "frontend metrics", f"bind 127.0.0.1:{port}",
            "http-request use-service prometheus-exporter", "backend app",
            f"server-template origin {origins} 127.0.0.1:{closed_port} check inter 24h", ""]))
        self.processes.start(name, "haproxy", "-db", "-f", config)
        return port

    def set_origins(self, numbers: range, health: str) -> None:
        for number in numbers:
            with socket.socket(socket.AF_UNIX) as admin:
                admin.connect(f"{self.processes.folder}/edge.cfg.sock")
                admin.sendall(f"set server app/origin{number} health {health}\n".encode())
                admin.recv(100)

    def paged(self, monitor: str, name: str) -> set[str]:
        return {page.labels.get("server", "") for page in self.alertmanager.pages
                if page.end_s is None and page.monitor == monitor
                and page.labels["alertname"] == name}

    def await_that(self, what: str, condition: Callable[[], bool]) -> None:
        began_s = time.monotonic()
        self.alertmanager.follow_until(condition)
        print(f"{what}, after {time.monotonic() - began_s:.0f} s", flush=True)


def exporter(job: str, port: int) -> str:
    return f'[[prometheus]]\nurl = "http://127.0.0.1:{port}/metrics"\njob = "{job}"\n'


def try_unread_inputs(site: Site, edge_port: int) -> None:
    closed = free_ports(4)
    site.start_agent("lb-1", exporter("edge", edge_port) + exporter("varnish", closed[0])
                     + exporter("inner", closed[1]))
    site.start_agent("lb-3", exporter("edge3", site.start_haproxy("edge3", 1))
                     + exporter("shop", closed[3]))
    site.start_agent("db-1", exporter("node", closed[2]))
    time.sleep(15)
    site.client.put_query("threads", "sum(haproxy_process_nbthread) within 1%")

    def missing() -> list[str]:
        return sorted(site.client.answer("threads").missing_sources)

    site.client.put_query("Threads", "sum by (site) (haproxy_process_nbthread) > 0")
    site.await_that("a job that nobody has read opens the sum, which can still be acted on",
                    lambda: missing() == ["db-1", "lb-1", "lb-3"]
                    and site.client.answer("threads").act_on == "reported")
    site.await_that("it costs no page", lambda: "Threads" in site.alertmanager.active("leeway"))
    labels = {"instance": "lb-2", "region": "eu", "site": "ams"}
    jobs = {"inner": site.start_haproxy("inner", 1)}
    start_agent(site.processes, site.cluster.relay_port, labels, jobs)
    site.start_agent("shop-1", exporter("shop", int(site.alertmanager.address.split(":")[1])))
    site.await_that("other servers show that one such job is HAProxy, and another is not",
                    lambda: missing() == ["db-1", "lb-1"]
                    and site.client.answer("threads").act_on is None)


def try_a_wide_incident(site: Site, edge_port: int) -> None:
    folder = site.processes.folder
    (folder / "rules.yml").write_text(json.dumps({"groups": [{"name": "edge", "rules": [
        {"alert": "OriginDown", "expr": DOWN, "for": "10s"}]}]}))
    (folder / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s",
                   "external_labels": {"monitor": "prometheus"}},
        "rule_files": ["rules.yml"],
        "alerting": {"alertmanagers": [
            {"static_configs": [{"targets": [site.alertmanager.address]}]}]},
        "scrape_configs": [
            {"job_name": "edge", "static_configs": [{"targets": [f"127.0.0.1:{edge_port}"]}]}]}))
    site.processes.start(
        "prometheus", "prometheus", f"--config.file={folder}/prometheus.yml",
        f"--storage.tsdb.path={folder}/tsdb", f"--web.listen-address=127.0.0.1:{free_ports(1)[0]}")
    site.cluster.command("apply", str(folder / "rules.yml"))
    site.alertmanager.follow(10)
    for numbers, health, down in ((range(1, ORIGINS + 1), "down", ORIGINS),
                                  (range(701, ORIGINS + 1), "up", 700), (range(1, 701), "up", 0)):
        site.set_origins(numbers, health)
        expected = {f"origin{number}" for number in range(1, down + 1)}
        for monitor in ("prometheus", "leeway"):
            site.await_that(f"{monitor} has the pages of exactly {down} origins",
                            lambda: site.paged(monitor, "OriginDown") == expected)
    assert sum(page.monitor == "leeway" and page.labels["alertname"] == "OriginDown"
               for page in site.alertmanager.pages) == ORIGINS, "a page ended and began again"


def try_a_moved_sender(site: Site) -> None:
    ports = free_ports(2)
    pods = {"p1": (ports[0], 5), "p2": (ports[1], 5)}
    for port in ports:
        site.start_agent(f"app-{port}", f'[statsd]\nlisten = "127.0.0.1:{port}"\n'
                         'max_silence = "3s"\nforget_after = "10s"\n[labels]\nrole = "app"\n')

    def push() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            while True:
                for pod, (port, depth) in list(pods.items()):
                    out.sendto(f"depth:{depth}|g|#app:a,pod:{pod}".encode(), ("127.0.0.1", port))
                time.sleep(0.5)

    def pages() -> int:
        return sum(name.startswith("Deep") for name in site.alertmanager.active("leeway"))

    threading.Thread(target=push, daemon=True).start()
    site.alertmanager.follow(15)
    for number, rule in enumerate(SENDERS_RULES):
        site.client.put_query(f"Deep{number}", rule.replace("depth", 'depth{role="app"}'))
    pods["p1"] = ports[0], 500
    site.await_that("a pod at fault pages", lambda: pages() == len(SENDERS_RULES))
    del pods["p1"], pods["p2"]
    pods["p3"] = ports[1], 5
    site.alertmanager.follow(30)
    assert pages() == len(SENDERS_RULES), site.alertmanager.pages[-5:]
    print("its pages outlast its death, and the replacement of another pod")
    pods["p4"] = ports[1], 5
    site.await_that("they end once it is replaced on another server", lambda: pages() == 0)


def try_all(processes: Processes) -> None:
    site = Site(processes)
    edge_port = site.start_haproxy("edge", ORIGINS)
    try_unread_inputs(site, edge_port)
    with urlopen(f"http://127.0.0.1:{edge_port}/metrics", timeout=30) as page:
        print(f"the proxy's page has {len(page.readlines())} lines")
    site.set_origins(range(1, ORIGINS + 1), "up")
    try_a_wide_incident(site, edge_port)
    try_a_moved_sender(site)


if __name__ == "__main__":
    run_in_temporary_folder(try_all)
