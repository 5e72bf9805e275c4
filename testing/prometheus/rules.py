#!/usr/bin/env python3
"""Loads rules.yml into Leeway and a real Prometheus, which share exporters and an Alertmanager.

Through a breach, failures of exporters, a bad deploy and a dead server, Leeway must send the same
alerts, with the same labels and summaries, within 10 s of Prometheus's, and at most one more. Only
silence resolves none of them. A dark zone must then be one page. The test uses only loopback,
takes about six minutes, and leaves nothing running.
"""

from __future__ import annotations

import json
import re
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from string import Template
from typing import Protocol

from alertmanager import Alertmanager, Page
from compare import ROOT, start_agent
from deploy import BAD_SHARE, REQUESTS_PER_S, Application
from leeway import Client
from processes import Cluster, Processes, free_ports, run_in_temporary_folder

RULES = Path(__file__).resolve().with_name("rules.yml")
SITES = ["ams", "ams", "lon", "lon"]
MOST_APART_S = 10
UNKNOWN_AFTER_S = 20
GIB = 2**30


class Shop(Application):
    """An application whose even builds are slow, and fail some of their requests."""

    def page(self) -> str:
        build, since_s = self.build
        total = REQUESTS_PER_S * (time.monotonic() - since_s)
        bad = total * BAD_SHARE * (build % 2 == 0)
        series = {
            'requests_total{code="200",': total - bad,
            'requests_total{code="500",': bad,
            'request_seconds_bucket{le="0.1",': total - 4 * bad,
            'request_seconds_bucket{le="2.5",': total,
            'request_seconds_bucket{le="+Inf",': total,
        }
        return "".join(f'{name}build="{build}"}} {count:.0f}\n' for name, count in series.items())


class Server:
    """A node exporter, an nginx with its exporter, an application, and their agent."""

    def __init__(self, processes: Processes, number: int, relay_port: int) -> None:
        self.processes = processes
        self.name = f"web-{number}"
        self.labels = {"instance": self.name, "region": "eu", "site": SITES[number]}
        self.folder = processes.folder / self.name
        self.folder.mkdir()
        self.shop = Shop()
        self.set_volume(free_share=0.5, is_backed_up=True)
        web, nginx, node = free_ports(3)
        self.jobs = {"node": node, "nginx": nginx, "shop": self.shop.server.server_port}
        template = Template((ROOT / "examples/nginx/nginx.conf").read_text())
        (self.folder / "nginx.conf").write_text(template.substitute(port=web))
        collectors = ("disable-defaults", "cpu", "loadavg", "meminfo", "textfile", "uname")
        self.commands = {
            "nginx": ["nginx", "-e", "stderr", "-p", str(self.folder), "-c", "nginx.conf"],
            "nginx-exporter": [
                "prometheus-nginx-exporter", "-nginx.retries=30", "-nginx.retry-interval=1s",
                f"-nginx.scrape-uri=http://127.0.0.1:{web}/nginx_status",
                f"-web.listen-address=127.0.0.1:{nginx}"],
            "node-exporter": [
                "prometheus-node-exporter", *(f"--collector.{name}" for name in collectors),
                f"--collector.textfile.directory={self.folder}",
                f"--web.listen-address=127.0.0.1:{node}"],
        }
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        for program in self.commands:
            self.start(program)
        self.agent = start_agent(processes, relay_port, self.labels, self.jobs)

    def start(self, program: str) -> None:
        log = f"{self.name}-{program}"
        self.running[program] = self.processes.start(log, *self.commands[program])

    def stop(self, program: str) -> None:
        self.running[program].terminate()
        self.running[program].wait()

    def die(self) -> None:
        self.agent.kill()
        for program in self.commands:
            self.stop(program)
        self.shop.server.shutdown()
        self.shop.server.server_close()

    def set_volume(self, free_share: float, is_backed_up: bool) -> None:
        values = {"size_bytes": GIB, "free_bytes": free_share * GIB}
        values |= {"backed_up": 1} if is_backed_up else {}
        draft = self.folder / "volume.new"
        draft.write_text("".join(f'volume_{k}{{volume="data"}} {v}\n' for k, v in values.items()))
        draft.rename(self.folder / "volume.prom")


class Scraped(Protocol):
    labels: dict[str, str]
    jobs: dict[str, int]


def start_prometheus(processes: Processes, servers: Sequence[Scraped], alertmanager: str,
                     rules: Path = RULES) -> str:
    """Starts a Prometheus with a rule file, and returns its address."""
    (port,) = free_ports(1)
    targets = [{"targets": [f"127.0.0.1:{port}"], "labels": server.labels | {"job": job}}
               for server in servers for job, port in server.jobs.items()]
    config = processes.folder / "prometheus.yml"
    config.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s",
                   "external_labels": {"monitor": "prometheus"}},
        "rule_files": [str(rules)],
        "alerting": {"alertmanagers": [{"static_configs": [{"targets": [alertmanager]}]}]},
        "scrape_configs": [{"job_name": "all", "static_configs": targets}],
    }))
    processes.start(
        "prometheus", "prometheus", f"--config.file={config}", "--rules.alert.resend-delay=2s",
        f"--storage.tsdb.path={processes.folder}/tsdb", f"--web.listen-address=127.0.0.1:{port}")
    return f"http://127.0.0.1:{port}"


def await_exporters(cluster: Cluster, count: int) -> None:
    client = Client([cluster.url], timeout_s=120)
    client.put_query("exporters", "sum(up) within 0.1")
    deadline_s = time.monotonic() + 120
    while (heard := client.answer("exporters").usable) is None or heard.lo < count - 0.5:
        assert time.monotonic() < deadline_s, heard
        time.sleep(0.5)


def make_trouble(servers: list[Server], alertmanager: Alertmanager) -> None:
    def until_prometheus_has(step: str, *names: str) -> None:
        print(f"{alertmanager.now_s():6.1f} s: {step}", flush=True)
        alertmanager.follow_until(
            lambda: alertmanager.active("prometheus") == sorted(("Watchdog", *names)))

    of_breach = ("VolumeFull", "VolumeFull", "VolumeNotBackedUp", "SiteShortOfSpace")
    until_prometheus_has("a healthy fleet")
    alertmanager.follow(2 * UNKNOWN_AFTER_S)

    servers[0].set_volume(free_share=0.1, is_backed_up=False)
    until_prometheus_has("a breach", *of_breach)
    alertmanager.follow(MOST_APART_S)
    servers[0].set_volume(free_share=0.5, is_backed_up=True)
    until_prometheus_has("its end")

    for program, alert in (("node-exporter", "TargetDown"), ("nginx", "NginxDown")):
        servers[1].stop(program)
        until_prometheus_has(f"{program} fails", alert)
        alertmanager.follow(MOST_APART_S)
        servers[1].start(program)
        until_prometheus_has("it is back")

    for build, alerts in ((2, ["ManyErrors", "SlowRequests"] * 2), (3, list[str]())):
        for server in servers:
            server.shop.build = (build, time.monotonic())
        until_prometheus_has(f"build {build} is deployed", *alerts)
        alertmanager.follow(MOST_APART_S)

    servers[3].set_volume(free_share=0.1, is_backed_up=False)
    until_prometheus_has("another breach", *of_breach)
    alertmanager.follow(MOST_APART_S)
    alertmanager.mark_as_outlasting_silence(of_breach)
    servers[3].die()
    until_prometheus_has("its server dies", *["TargetDown"] * len(servers[3].jobs))
    alertmanager.follow(2 * UNKNOWN_AFTER_S)


def differences(pages: list[Page]) -> list[str]:
    """Pairs each of Prometheus's pages with Leeway's next one that has the same labels."""
    ours = [page for page in pages if page.monitor == "leeway"]
    console = re.compile(r"/(\?cluster=\w+)?#/")
    found = [f"{page} has no link" for page in ours if not console.search(page.link)]
    for theirs in (page for page in pages if page.monitor == "prometheus"):
        twin = next((page for page in ours if page.labels == theirs.labels), None)
        if twin is None:
            found.append(f"Leeway did not send {theirs}")
            continue
        ours.remove(twin)
        end_s = None if theirs.outlasts_silence else theirs.end_s
        lags = [twin.start_s - theirs.start_s]
        lags += [twin.end_s - end_s] if twin.end_s and end_s else []
        print(f"{' and '.join(f'{lag:+.1f} s' for lag in lags):20}", theirs.labels)
        if (max(abs(lag) for lag in lags) > MOST_APART_S or (twin.end_s is None) != (end_s is None)
                or twin.summary != theirs.summary):
            found.append(f"{twin} differs from {theirs}")
    print("Leeway also sent:", *ours, sep="\n")
    if len(ours) > 1 or any(page.labels.get("reason") != "source_silent" for page in ours):
        found.append(f"Leeway sent more than the one alert about the dead server: {ours}")
    return found


def run(processes: Processes) -> None:
    alertmanager = Alertmanager(processes, *free_ports(1))
    cluster = Cluster(processes, f"--alertmanager=http://{alertmanager.address}",
                      f"--alert-unknown-after={UNKNOWN_AFTER_S}s")
    servers = [Server(processes, number, cluster.relay_port) for number in range(len(SITES))]
    await_exporters(cluster, sum(len(server.jobs) for server in servers))
    start_prometheus(processes, servers, alertmanager.address)
    cluster.command("apply", str(RULES))
    make_trouble(servers, alertmanager)
    found = differences(alertmanager.pages)
    assert not found, "\n".join(found)

    before = [name for name in alertmanager.active("leeway") if name != "LeewayAlertUnknown"]
    sent = len(alertmanager.pages)
    cluster.by_role["relay"].kill()
    alertmanager.follow(3 * UNKNOWN_AFTER_S)
    print("For the dark zone, Leeway sent:", *alertmanager.pages[sent:], sep="\n")
    assert len(alertmanager.pages) == sent + 1
    assert alertmanager.active("leeway") == sorted([*before, "LeewayZoneSilent"])


if __name__ == "__main__":
    run_in_temporary_folder(run)
