#!/usr/bin/env python3
"""Measures what a real HAProxy with many server slots costs its agent, under three usual alerts.

One server is down, and its alert must fire throughout. It uses only loopback, takes about a
minute, and leaves nothing running.
"""

from __future__ import annotations

import argparse
import os
import time
from pathlib import Path
from urllib.request import urlopen

from compare import start_agent
from leeway import Client
from processes import Cluster, Processes, free_ports, run_in_temporary_folder
from rules import await_exporters

SLOTS_PER_BACKEND = 50
WARM_UP_S, MEASURED_S = 15, 30
ALERTS = {
    "down": 'haproxy_server_status{state="DOWN"} == 1',
    "errors": 'sum by (proxy) (rate(haproxy_server_http_responses_total{code="5xx"}[30s])) > 1',
    "queue": "haproxy_server_current_queue > 5",
}


def config_of(slots: int, port: int, closed_port: int) -> str:
    lines = ["global", "nbthread 1", "maxconn 200", "defaults", "mode http", "timeout connect 1s",
             "timeout client 30s", "timeout server 30s", "frontend metrics",
             f"bind 127.0.0.1:{port}", "http-request use-service prometheus-exporter"]
    for number in range(slots // SLOTS_PER_BACKEND):
        lines += [f"backend app{number}",
                  f"server live 127.0.0.1:{closed_port}" + " check" * (number == 0),
                  f"server-template s{number}_ {SLOTS_PER_BACKEND - 1} 127.0.0.1:{closed_port}"]
    return "\n".join(lines) + "\n"


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def page(port: int, scope: str = "") -> list[str]:
    with urlopen(f"http://127.0.0.1:{port}/metrics{scope}", timeout=30) as reply:
        return str(reply.read().decode()).splitlines()


def reads_so_far(port: int) -> int:
    lines = page(port, "?scope=frontend")
    total = next(one for one in lines if one.startswith("haproxy_frontend_http_requests_total"))
    return int(total.split()[-1])


def measure(processes: Processes, slots: int) -> None:
    cluster = Cluster(processes)
    port, closed_port = free_ports(2)
    config = processes.folder / "haproxy.cfg"
    config.write_text(config_of(slots, port, closed_port))
    haproxy = processes.start("haproxy", "haproxy", "-db", "-f", config)
    labels = {"instance": "lb-1", "region": "eu", "site": "ams"}
    agent = start_agent(processes, cluster.relay_port, labels, {"haproxy": port})
    await_exporters(cluster, 1)
    lines = page(port)
    client = Client([cluster.url], timeout_s=60)
    for name, query in ALERTS.items():
        client.put_query(name, query)
    time.sleep(WARM_UP_S)

    before = reads_so_far(port) + 1, cpu_s(agent.pid), cpu_s(haproxy.pid)
    for _ in range(MEASURED_S):
        time.sleep(1)
        assert (answer := client.answer("down")).alert == "firing", answer
    after = reads_so_far(port), cpu_s(agent.pid), cpu_s(haproxy.pid)
    reads, of_agent, of_haproxy = (end - start for start, end in zip(before, after))
    peak_kb = int(Path(f"/proc/{agent.pid}/status").read_text().split("VmHWM:")[1].split()[0])
    print(f"{slots} slots make {len(lines)} lines of {sum(map(len, lines)) / 1e6:.1f} MB."
          f" A read takes the agent {of_agent / reads:.3f} s and HAProxy {of_haproxy / reads:.3f} s"
          f" of a core. The agent's peak is {peak_kb * 1024 / 1e6:.0f} MB.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("slots", type=int)
    slot_count = parser.parse_args().slots
    run_in_temporary_folder(lambda processes: measure(processes, slot_count))
