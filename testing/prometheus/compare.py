#!/usr/bin/env python3
"""Puts the same queries to Leeway and to a real Prometheus, which read the same exporters.

Each of three servers has a node exporter, an nginx with its exporter, and an application. The test
passes once, for three beats in a row, every answer is bounded and holds Prometheus's result for its
instant. It uses only loopback, takes about a minute, and leaves nothing running.
"""

from __future__ import annotations

import json
import subprocess
import sys
import time
from pathlib import Path
from string import Template
from typing import NamedTuple
from urllib.parse import urlencode
from urllib.request import urlopen

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / "clients/python"), str(ROOT / "examples/nginx")]

from exporter import Exporter
from leeway import Answer, Client, Interval
from load import Load
from processes import LEEWAY, Cluster, Processes, free_ports, run_in_temporary_folder

SERVERS = [("eu-west", "ams"), ("eu-west", "lon"), ("us-east", "nyc")]
BEATS = 3
PATIENCE_S = 240

# The two systems sample at different instants (docs/series.md). That does not matter to a constant,
# matters a little to a rate, whose samples are stamped by the reader, and more to real activity.
CONSTANT, STEADY, REAL = 0, 0.002, 0.02

Labels = tuple[tuple[str, str], ...]
Groups = dict[Labels, Interval]


class Case(NamedTuple):
    promql: str
    clauses: str
    sampling_error: float


CASES = [
    Case('sum(rate(http_requests_total{code=~"5..", region="eu-west"}[10s]))'
         ' / sum(rate(http_requests_total{region="eu-west"}[10s])) * 100', "within 5% or 0.01", STEADY),
    Case("histogram_quantile(0.99, sum by (le, region) (rate(request_duration_seconds_bucket[30s])))",
         "within 5%", STEADY),
    Case("topk(10, sum by (customer) (rate(bytes_sent_total[10s])))", "within 2%", STEADY),
    Case("max(1 - node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes) by (site)",
         "within 5%", REAL),
    Case('count(node_filesystem_avail_bytes{fstype!="tmpfs"} / node_filesystem_size_bytes < 1.1)',
         "within 0", CONSTANT),
    Case('sum(rate(node_network_transmit_bytes_total{device!="lo"}[10s])) * 8'
         " - sum(rate(bytes_sent_total[10s])) * 8", "within 1%", STEADY),
    Case("sum(node_memory_MemTotal_bytes) by (region)", "within 0.01%", CONSTANT),
    Case('count(count by (instance, cpu) (node_cpu_seconds_total{job="node"}))', "within 0", CONSTANT),
    Case("sum by (job) (up)", "within 0.1", CONSTANT),
    Case("sum(rate(nginx_http_requests_total[10s])) by (region)", "within 1%", REAL),
    Case("avg(rate(http_requests_total[10s])) by (code)", "within 1%", STEADY),
    Case("sum(increase(origin_bytes_total[20s])) / count(nginx_up == 1)", "within 1%", STEADY),
]


def start_server(processes: Processes, number: int, all_collectors: bool) -> dict[str, int]:
    """Returns the port of each job."""
    web, nginx_exporter, node_exporter = free_ports(3)
    folder = processes.folder / f"server-{number}"
    folder.mkdir()
    template = Template((ROOT / "examples/nginx/nginx.conf").read_text())
    (folder / "nginx.conf").write_text(template.substitute(port=web))
    processes.start(f"nginx-{number}", "nginx", "-e", "stderr", "-p", folder, "-c", "nginx.conf")
    processes.start(
        f"nginx-exporter-{number}", "prometheus-nginx-exporter", "-nginx.retries=30",
        "-nginx.retry-interval=1s", f"-nginx.scrape-uri=http://127.0.0.1:{web}/nginx_status",
        f"-web.listen-address=127.0.0.1:{nginx_exporter}")
    usual = ["--no-collector.systemd", f"--collector.textfile.directory={folder}"]
    few = [f"--collector.{name}" for name in ("disable-defaults", "cpu", "filesystem", "meminfo", "netdev")]
    processes.start(
        f"node-exporter-{number}", "prometheus-node-exporter", *(usual if all_collectors else few),
        "--collector.filesystem.fs-types-exclude=^$",
        f"--web.listen-address=127.0.0.1:{node_exporter}")
    processes.callback(Load(web, 100 * (number + 1), fail_every=20).close)
    application = Exporter(number)
    processes.callback(application.shutdown)
    return {"node": node_exporter, "nginx": nginx_exporter, "app": application.server_port}


def start_agent(processes: Processes, relay_port: int, labels: dict[str, str], jobs: dict[str, int]) -> subprocess.Popen[bytes]:
    lines = [f'id = "{labels["instance"]}"', f'relays = ["127.0.0.1:{relay_port}"]', "[labels]",
             f'region = "{labels["region"]}"', f'site = "{labels["site"]}"']
    for job, port in jobs.items():
        lines += ["[[prometheus]]", f'url = "http://127.0.0.1:{port}/metrics"', f'job = "{job}"']
    config = processes.folder / f"{labels['instance']}.toml"
    config.write_text("\n".join(lines))
    return processes.start(f"agent-{labels['instance']}", LEEWAY, "agent", "--config", config)


def start_prometheus(processes: Processes, targets: list[dict[str, object]]) -> str:
    (port,) = free_ports(1)
    config = processes.folder / "prometheus.yml"
    config.write_text(json.dumps({
        "global": {"scrape_interval": "1s"},
        "scrape_configs": [{"job_name": "all", "static_configs": targets}],
    }))
    processes.start(
        "prometheus", "prometheus", f"--config.file={config}",
        f"--storage.tsdb.path={processes.folder}/tsdb", f"--web.listen-address=127.0.0.1:{port}")
    return f"http://127.0.0.1:{port}"


def buckets_of(answer: Answer) -> dict[Labels, Interval | None]:
    return {tuple(sorted(group.labels.items())): group.bucket for group in answer.groups}


def intervals_of(answer: Answer) -> Groups:
    parts = answer.ranking or answer.groups
    if parts:
        return {tuple(sorted(part.labels.items())): part.interval for part in parts}
    return {(): answer.interval}


def disagreement(case: Case, answer: Answer, prometheus: str) -> str | None:
    if answer.status != "bounded":
        return f"{answer.status}: {answer.reason}"
    parameters = urlencode({"query": case.promql, "time": answer.timestamp_us / 1e6})
    with urlopen(f"{prometheus}/api/v1/query?{parameters}", timeout=30) as reply:
        results = json.load(reply)["data"]["result"]
    theirs = {tuple(sorted(each["metric"].items())): float(each["value"][1]) for each in results}
    ours = intervals_of(answer)
    if ours.keys() != theirs.keys():
        return f"Leeway has the groups {sorted(ours)}, and Prometheus {sorted(theirs)}"
    for group, value in theirs.items():
        margin = case.sampling_error * abs(value)
        if not ours[group].lo - margin <= value <= ours[group].hi + margin:
            return f"{dict(group)}: {value} is not in {ours[group]}"
    if case.promql.startswith("histogram_quantile"):
        for group, bucket in buckets_of(answer).items():
            if bucket is None or not bucket.lo <= theirs[group] <= bucket.hi:
                return f"{dict(group)}: {theirs[group]} is not in the bucket {bucket}"
    return None


def start_fleet(processes: Processes, cluster: Cluster, all_collectors: bool = False) -> str:
    """Starts the servers and a Prometheus that scrapes them, and returns its address."""
    targets: list[dict[str, object]] = []
    for number, (region, site) in enumerate(SERVERS):
        labels = {"instance": f"web-{number}", "region": region, "site": site}
        jobs = start_server(processes, number, all_collectors)
        start_agent(processes, cluster.relay_port, labels, jobs)
        for job, port in jobs.items():
            targets.append({"targets": [f"127.0.0.1:{port}"], "labels": labels | {"job": job}})
    return start_prometheus(processes, targets)


def compare(processes: Processes) -> None:
    cluster = Cluster(processes)
    prometheus = start_fleet(processes, cluster)
    client = Client([cluster.url], timeout_s=PATIENCE_S)
    for number, case in enumerate(CASES):
        client.put_query(f"q{number}", f"{case.promql} {case.clauses}")

    deadline_s = time.monotonic() + PATIENCE_S
    agreed = 0
    while agreed < BEATS:
        time.sleep(1.8)
        problems = [
            f"{case.promql}\n  {problem}"
            for number, case in enumerate(CASES)
            if (problem := disagreement(case, client.answer(f"q{number}"), prometheus))
        ]
        agreed = 0 if problems else agreed + 1
        if problems and time.monotonic() > deadline_s:
            raise AssertionError("They do not agree:\n" + "\n".join(problems))


def main() -> None:
    run_in_temporary_folder(compare)
    print(f"Leeway and Prometheus agreed on {len(CASES)} queries.")


if __name__ == "__main__":
    main()
