#!/usr/bin/env python3
"""Measures the memory and CPU of a real agent that holds 2,800 series for 100 expressions.

    testing/tools/agent-cost.py [--input page|otlp] [--seconds 60]

Every series is needed by some query, and every counter rises at a known rate, so the answers are
checked too. It uses only loopback, and leaves nothing running.
"""

from __future__ import annotations

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / "clients/python"), str(ROOT / "examples/nginx")]

from leeway import Client
from processes import LEEWAY, Cluster, Processes, free_ports

METRICS = 20
DEVICES = 20
MODES = ("idle", "user", "system", "iowait", "irq", "softirq", "steal")
RISE_PER_SECOND = 1000
WARM_UP_S = 75
STARTED_S = time.time()

# Each query's text, and the value that its interval must hold or nearly hold.
SHAPES = (
    ("sum(rate({0}[10s]))", DEVICES * len(MODES) * RISE_PER_SECOND),
    ('sum(rate({0}{{mode=~"i.*"}}[1m])) / sum(rate({0}[1m]))', 3 / len(MODES)),
    ("max(sum by (instance, device) (irate({0}[1m])))", len(MODES) * RISE_PER_SECOND),
    ("sum by (device) (rate({0}[30s]))", None),
)


def series() -> Iterator[dict[str, str]]:
    return ({"device": f"nvme{n}n1", "mode": mode} for n in range(DEVICES) for mode in MODES)


def names() -> list[str]:
    return [f"node_device_work{n}_seconds_total" for n in range(METRICS)]


def page_template() -> str:
    lines = []
    for name in names():
        lines += [f"# HELP {name} Seconds that each device spent in each mode.", f"# TYPE {name} counter"]
        lines += ['%s{device="%s",mode="%s"} VALUE' % (name, *labels.values()) for labels in series()]
    return "\n".join(lines) + "\n"


def otlp_template() -> str:
    points = [
        {
            "attributes": [{"key": k, "value": {"stringValue": v}} for k, v in labels.items()],
            "timeUnixNano": "TIME",
            "asDouble": "VALUE",
        }
        for labels in series()
    ]
    total = {"aggregationTemporality": 2, "isMonotonic": True, "dataPoints": points}
    metrics = [{"name": name, "sum": total} for name in names()]
    return json.dumps({"resourceMetrics": [{"scopeMetrics": [{"metrics": metrics}]}]})


def filled(template: str) -> bytes:
    now_s = time.time()
    value = f"{1e6 + RISE_PER_SECOND * (now_s - STARTED_S):.8e}"
    return template.replace("VALUE", value).replace("TIME", str(int(now_s * 1e9))).encode()


class Exporter(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    template = page_template()

    def do_GET(self) -> None:
        body = filled(self.template)
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


def push_for_ever(port: int, interval_s: float) -> None:
    template = otlp_template()
    url = f"http://127.0.0.1:{port}/v1/metrics"
    while True:
        request = urllib.request.Request(url, filled(template), {"Content-Type": "application/json"})
        try:
            urllib.request.urlopen(request, timeout=10).close()
        except OSError:
            pass  # The agent has not started yet.
        time.sleep(interval_s)


def start_input(options: argparse.Namespace) -> str:
    """Returns its part of the agent's config."""
    (port,) = free_ports(1)
    if options.input == "otlp":
        threading.Thread(target=push_for_ever, args=(port, options.push_every), daemon=True).start()
        return f'[otlp]\nlisten = "127.0.0.1:{port}"\nunique_resources = true\nmax_silence = "10s"'
    server = ThreadingHTTPServer(("127.0.0.1", port), Exporter)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f'[[prometheus]]\nurl = "http://127.0.0.1:{port}/metrics"\njob = "node"'


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_megabytes(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024 / 1e6


def measure(processes: Processes, options: argparse.Namespace) -> None:
    cluster = Cluster(processes)
    config = processes.folder / "agent.toml"
    config.write_text(f'id = "s1"\nrelays = ["127.0.0.1:{cluster.relay_port}"]\nstate_dir = "state"\n'
                      f"{start_input(options)}\n")
    agent = processes.start("agent", LEEWAY, "agent", "--config", config)
    client = Client([cluster.url], timeout_s=60)
    queries = [(shape.format(name), value) for name in names() for shape, value in SHAPES]
    for number, (text, _) in enumerate(queries):
        client.put_query(f"q{number}", f"{text} within 5%")

    time.sleep(WARM_UP_S)
    before_s = cpu_seconds(agent.pid)
    time.sleep(options.seconds)
    share = (cpu_seconds(agent.pid) - before_s) / options.seconds
    print(f"{peak_megabytes(agent.pid):.0f} MB at the peak, {share:.2%} of a core")

    answers = [(client.answer(f"q{number}"), value) for number, (_, value) in enumerate(queries)]
    bounded = [(answer, value) for answer, value in answers if answer.status == "bounded"]
    errors = [abs(answer.interval.hi / value - 1) for answer, value in bounded if value]
    print(f"{len(bounded)} of {len(answers)} bounded, the worst {max(errors, default=0):.2%} off")
    print((processes.folder / "agent.log").read_text(), end="")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--input", choices=("page", "otlp"), default="page")
    parser.add_argument("--push-every", type=float, default=5, help="seconds, for OTLP")
    parser.add_argument("--seconds", type=float, default=60, help="after warming up")
    options = parser.parse_args()
    subprocess.run([LEEWAY, "--version"], check=True)  # Builds, if it must.
    with tempfile.TemporaryDirectory() as name, Processes(Path(name)) as processes:
        measure(processes, options)


if __name__ == "__main__":
    main()
