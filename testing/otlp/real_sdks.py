#!/usr/bin/env python3
"""Runs OpenTelemetry's SDKs for Java and Node against a real agent, and restarts that agent.

Both sides have their default settings, so the SDKs push once a minute and this takes about ten
minutes. It fetches the SDKs into target/ with Maven and npm, and then uses only loopback.
"""

from __future__ import annotations

import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
TARGET = HERE / "target"
sys.path[:0] = [str(HERE.parents[1] / folder) for folder in ("clients/python", "examples/nginx")]

from leeway import Client  # noqa: E402
from processes import LEEWAY, Cluster, Processes, free_ports, run_in_temporary_folder  # noqa: E402

PROGRAMS = {
    "java": ["java", "-cp", f"{TARGET}/dependency/*", f"{HERE}/Shop.java"],
    "node": [f"NODE_PATH={TARGET}/node_modules", "node", f"{HERE}/shop.js"],
}
SHAPES = {
    "depth": ("sum(queue_depth{0})", 1000),
    "rate": ("sum(rate(sent_bytes_total{0}[2m]))", 1000),
    "p50": ("histogram_quantile(0.5, sum by (le) (rate(took_milliseconds_bucket{0}[2m])))", 37.5),
}
QUERIES = {
    f"{job}-{name}": (text.format(f'{{job="{job}"}}') + " within 1%", truth)
    for job in PROGRAMS
    for name, (text, truth) in SHAPES.items()
}
# A collection may be a minute away, and a window of two minutes follows it.
RECOVERY_S = 200
STEADY_S = 130
# A callback runs a moment before or after its collection is stamped.
SLACK = 1e-4


def fetch_sdks() -> None:
    if not (TARGET / "dependency").exists():
        subprocess.run(["mvn", "-q", "-B", "dependency:copy-dependencies"], cwd=HERE, check=True)
    if not (TARGET / "node_modules").exists():
        package = "@opentelemetry/sdk-node@0.223.3"
        subprocess.run(["npm", "install", "--prefix", str(TARGET), package], check=True)


def bounded_widths(client: Client) -> dict[str, float]:
    """Returns the relative width of each bounded answer, and fails if one is wrong."""
    widths = {}
    for name, (_, truth) in QUERIES.items():
        answer = client.answer(name)
        if answer.status == "bounded":
            low, high = answer.interval.lo / truth, answer.interval.hi / truth
            if not low - SLACK <= 1 <= high + SLACK:
                raise AssertionError(f"{name} is truly {truth}: {answer}")
            widths[name] = high - low
    return widths


def follow(client: Client, event: str) -> None:
    """Waits until every answer is bounded, and requires that they stay so."""
    began_s = time.monotonic()
    first_s: dict[str, int] = {}
    while len(first_s) < len(QUERIES):
        elapsed_s = round(time.monotonic() - began_s)
        if elapsed_s > RECOVERY_S:
            raise AssertionError(f"only these were bounded after {event}: {first_s}")
        first_s = dict.fromkeys(bounded_widths(client), elapsed_s) | first_s
        time.sleep(1)
    widest = 0.0
    for _ in range(STEADY_S):
        widths = bounded_widths(client)
        if len(widths) < len(QUERIES):
            raise AssertionError(f"only {list(widths)} stayed bounded after {event}")
        widest = max(widest, *widths.values())
        time.sleep(1)
    print(f"Seconds from {event} until bounded: {first_s}. Widest: {widest:.3%}.", flush=True)


def run(processes: Processes) -> None:
    cluster = Cluster(processes)
    client = Client([cluster.url], timeout_s=60)
    for name, (text, _) in QUERIES.items():
        client.put_query(name, text)
    (port,) = free_ports(1)
    config = processes.folder / "agent.toml"
    relays = f'relays = ["127.0.0.1:{cluster.relay_port}"]'
    config.write_text(f'id = "s1"\n{relays}\n[otlp]\nlisten = "127.0.0.1:{port}"\n')
    agent = processes.start("agent", LEEWAY, "agent", "--config", config)
    where = f"OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:{port}"
    how = "OTEL_EXPORTER_OTLP_PROTOCOL=http/protobuf"
    for job, command in PROGRAMS.items():
        processes.start(job, "env", where, how, f"OTEL_SERVICE_NAME={job}", *command)
    follow(client, "the start")
    agent.kill()
    time.sleep(5)
    processes.start("agent", LEEWAY, "agent", "--config", config)
    follow(client, "the agent's restart")


if __name__ == "__main__":
    fetch_sdks()
    run_in_temporary_folder(run)
