#!/usr/bin/env python3
"""Compares a CDN's panels and alerts in Leeway and in a real Prometheus, over real cache servers.

Each of two servers runs HAProxy in front of Varnish, and both serve real requests. Its node
exporter cannot read its text files, and one HAProxy has over 1,000 server slots. Every panel of
examples/cdn/dashboard.json must agree as in dashboard.py. Through the failure of an origin and of
a cache, Leeway must send the alerts of examples/cdn/rules.yml that Prometheus sends, and no others.
The test uses only loopback, takes about two minutes, and leaves nothing running.
"""

from __future__ import annotations

import http.client
import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from string import Template

from alertmanager import Alertmanager
from compare import ROOT, start_agent
from dashboard import WINDOW_S, Pair, requests_in
from leeway import Client
from processes import Cluster, Processes, free_ports, run_in_temporary_folder
from rules import await_exporters, start_prometheus

EXAMPLE = ROOT / "examples/cdn"
SLOTS_BY_SITE = {"ams": 1100, "lon": 4}
REQUESTS_PER_S = 100
REFRESHING_S = 75

# Of each twenty requests, fourteen are hits and six go to the origin, where one fails.
PATHS = [f"/asset/{n}" for n in range(14)] + ["/api/cart"] * 4 + ["/api/gone", "/api/broken"]
STATUS_BY_PATH = {"/api/gone": 404, "/api/broken": 500}


class Origin(ThreadingHTTPServer):
    """A web server that fails every request while it is sick."""

    class Handler(BaseHTTPRequestHandler):
        server: Origin

        def do_GET(self) -> None:
            body = b"x" * 2000
            self.send_response(503 if self.server.is_sick else STATUS_BY_PATH.get(self.path, 200))
            self.send_header("Cache-Control", "max-age=3600")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            pass

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.is_sick = False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """A cache that is killed leaves its requests unfinished."""


def send_requests(port: int) -> None:
    """Asks at a steady pace until the test ends. What it is late with, it makes up."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    began_s = time.monotonic()
    for number, path in enumerate(itertools.cycle(PATHS)):
        time.sleep(max(0, began_s + number / REQUESTS_PER_S - time.monotonic()))
        try:
            connection.request("GET", path)
            connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            connection.close()


class Edge:
    """An HAProxy, a Varnish and its origin, their exporters, and the server's agent."""

    def __init__(self, processes: Processes, site: str, relay_port: int) -> None:
        self.processes = processes
        self.name = f"edge-{site}"
        self.labels = {"instance": self.name, "region": "eu", "site": site}
        self.folder = processes.folder / self.name
        self.folder.mkdir()
        self.origin = Origin()
        port, self.varnish_port, haproxy, varnish, node = free_ports(5)
        self.jobs = {"haproxy": haproxy, "varnish": varnish, "node": node}
        for file in ("haproxy.cfg", "cache.vcl"):
            (self.folder / file).write_text(Template((EXAMPLE / file).read_text()).substitute(
                port=port, metrics_port=haproxy, varnish_port=self.varnish_port,
                origin_port=self.origin.server_port, slots=SLOTS_BY_SITE[site]))
        self.start_varnish()
        self.start("haproxy", "-db", "-f", f"{self.folder}/haproxy.cfg")
        self.start("prometheus-varnish-exporter", "-n", f"{self.folder}/varnish",
                   "-web.listen-address", f"127.0.0.1:{varnish}")
        self.start("prometheus-node-exporter", "--collector.disable-defaults",
                   "--collector.meminfo", "--collector.textfile",
                   f"--collector.textfile.directory={self.folder}/missing",
                   f"--web.listen-address=127.0.0.1:{node}")
        start_agent(processes, relay_port, self.labels, self.jobs)
        threading.Thread(target=send_requests, args=(port,), daemon=True).start()

    def start(self, program: str, *options: str) -> subprocess.Popen[bytes]:
        return self.processes.start(f"{self.name}-{program}", program, *options)

    def start_varnish(self) -> None:
        self.varnish = self.start(
            "varnishd", "-F", "-j", "none", "-n", f"{self.folder}/varnish", "-T", "none",
            "-a", f"127.0.0.1:{self.varnish_port}", "-f", f"{self.folder}/cache.vcl",
            "-s", "malloc,16m", "-p", "thread_pool_min=10",
            # A thread that keeps one busy connection would hold its counts back.
            "-p", "timeout_linger=0", "-p", "thread_stats_rate=1")
        counters = ["varnishstat", "-1", "-t", "60", "-n", f"{self.folder}/varnish"]
        subprocess.run(counters, check=True, stdout=subprocess.DEVNULL)


def await_steady_service(cluster: Cluster) -> None:
    client = Client([cluster.url], timeout_s=120)
    is_serving = f'haproxy_backend_active_servers{{proxy="cache"}}[{WINDOW_S + 5}s]'
    client.put_query("filled", f"sum(min_over_time({is_serving})) == {len(SLOTS_BY_SITE)}")
    deadline_s = time.monotonic() + 120
    while (answer := client.answer("filled")).alert != "firing":
        assert time.monotonic() < deadline_s, f"the servers did not all start: {answer}"
        time.sleep(1)
    client.delete_query("filled")


def compare_panels(cluster: Cluster, prometheus: str) -> None:
    # Without a value of its own for "All", Grafana lists every value of a variable.
    listed = "|".join(["varnish", *(f"slot{n + 1}" for n in range(max(SLOTS_BY_SITE.values())))])
    written = requests_in(json.loads((EXAMPLE / "dashboard.json").read_text()))
    problems = {one.replace("$server", all): "" for one in written for all in (".*", f"({listed})")}
    count = len(problems)
    with ThreadPoolExecutor(count) as panels:
        # A window over a large metric begins to fill only when it is first asked for.
        deadline_s = time.monotonic() + REFRESHING_S
        while time.monotonic() < deadline_s:
            found = zip(problems, panels.map(Pair(cluster.url, prometheus).difference, problems))
            problems = {request: problem for request, problem in found if problem}
            print(f"{count - len(problems)} of {count} requests have agreed", flush=True)
            if not problems:
                return
            time.sleep(2)
    raise AssertionError("".join(f"\n{one[:200]}\n  {why[:500]}" for one, why in problems.items()))


def compare_alerts(edges: list[Edge], alertmanager: Alertmanager) -> None:
    def sent_by(monitor: str, only_active: bool) -> set[str]:
        return {json.dumps([page.labels, page.summary], sort_keys=True)
                for page in alertmanager.pages
                if page.monitor == monitor and (page.end_s is None or not only_active)}

    def until_both_have(step: str, *names: str) -> None:
        alertmanager.follow(1)
        alertmanager.follow_until(lambda: alertmanager.active("prometheus") == sorted(names)
                                  and sent_by("leeway", True) == sent_by("prometheus", True))
        print(f"{alertmanager.now_s():6.1f} s: {step}: both have {list(names)}", flush=True)

    until_both_have("a healthy fleet")
    edges[1].origin.is_sick = True
    until_both_have("an origin fails", "OriginSick", "ManyErrors")
    edges[1].origin.is_sick = False
    edges[0].varnish.terminate()
    edges[0].varnish.wait()
    until_both_have("it is back, and a cache stops",
                    "CacheServerDown", "NoCacheLeft", "ManyErrors", "VarnishDown")
    edges[0].start_varnish()
    until_both_have("that is back")
    needless = sent_by("leeway", False) - sent_by("prometheus", False)
    assert not needless, f"only Leeway sent {needless}"


def run(processes: Processes) -> None:
    alertmanager = Alertmanager(processes, *free_ports(1))
    cluster = Cluster(processes, f"--alertmanager=http://{alertmanager.address}")
    edges = [Edge(processes, site, cluster.relay_port) for site in SLOTS_BY_SITE]
    await_exporters(cluster, sum(len(edge.jobs) for edge in edges))
    rules = EXAMPLE / "rules.yml"
    prometheus = start_prometheus(processes, edges, alertmanager.address, rules)
    # Prometheus did not see the servers start, so no rule of Leeway's may look back to then.
    await_steady_service(cluster)
    cluster.command("apply", str(rules))
    compare_panels(cluster, prometheus)
    compare_alerts(edges, alertmanager)


if __name__ == "__main__":
    run_in_temporary_folder(run)
