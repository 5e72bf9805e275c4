#!/usr/bin/env python3
"""Stores what a built checkout's coordinator and agent leave in their state folders.

    testing/upgrade/store_state.py CHECKOUT NAME
"""

import argparse
import json
import shutil
import socket
import tempfile
import time
import zipfile
from contextlib import closing
from pathlib import Path

import contents
from cluster import (ALERTMANAGER, EXPORTER_PORT, FIRST_PORT, HTTP, RELAYS, Cluster,
                     wait_until)

ROOT = Path(__file__).resolve().parents[2]
OF_COORDINATORS = ROOT / "coordinator/server/src/test/resources/stored"
OF_AGENTS = ROOT / "agent/daemon/src/test/resources/io/leeway/daemon"
STATSD_PORT = FIRST_PORT + 51
QUERIES = {
    "total": "sum(load) within 1",
    "hot": "max(load) by (site) > 90",
    "peak": "max_over_time(sum(load)[10m:2s]) within 1 allow partial windows",
    "requests": "sum(rate(requests_total[30s])) within 5%",
    "rebooted": "changes(node_boot_time_seconds[1m]) > 0",
    "jobs": "sum(jobs_queued) within 1",
}
HEALTHY_S = 75


def start_agent(cluster: Cluster, checkout: Path) -> None:
    config = cluster.folder / "a1.toml"
    config.write_text(f"""
        id = "a1"
        relays = ["{RELAYS['ams']}"]
        state_dir = "{cluster.folder / 'a1'}"
        [labels]
        site = "ams"
        [[prometheus]]
        url = "http://127.0.0.1:{EXPORTER_PORT}/a1"
        gauges.load = "node_load1"
        [statsd]
        listen = "127.0.0.1:{STATSD_PORT}"
        """)
    cluster.start("a1", checkout / "leeway", "agent", "--config", config)


def serve(cluster: Cluster, load: int, seconds: float) -> None:
    """Gives the agent a load, 100 requests a second, a boot time and a pushed gauge."""
    deadline = time.monotonic() + seconds
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as statsd:
        while time.monotonic() < deadline:
            cluster.pages["a1"] = (f"node_load1 {load}\nnode_boot_time_seconds 100\n"
                                   f"requests_total {round(100 * time.monotonic())}\n")
            statsd.sendto(b"jobs.queued:3|g|#queue:mail", ("127.0.0.1", STATSD_PORT))
            time.sleep(0.01)


def record(checkout: Path, folder: Path) -> dict[str, object]:
    """Returns what the first coordinator served, for tests to compare with its files."""
    with closing(Cluster(folder)) as cluster:
        cluster.start_member(checkout)
        cluster.start_coordinators_and_relays(checkout, "--alertmanager", f"http://{ALERTMANAGER}")
        contents.write(cluster, "PUT", "metrics/load", contents.metric(100))
        serve(cluster, 10, 0.1)
        start_agent(cluster, checkout)
        for name, query in QUERIES.items():
            contents.put(cluster, name, query)
        serve(cluster, 10, HEALTHY_S)
        served = {"history": cluster.get("queries/total/history"), "backup": cluster.get("backup"),
                  "peak": cluster.answer("peak")}

        # A coordinator keeps a page and an outlier in its own files only while the catalog cannot.
        cluster.kill("member")
        serve(cluster, 950, 15)
        wait_until("the files are written", lambda: all(
            (state_of_coordinator(folder) / name).exists() for name in ("pages", "outliers.json")))
        cluster.stop("a1", *HTTP)
        return served


def state_of_coordinator(folder: Path) -> Path:
    return folder / "state/leeway/coordinator-c1"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("name")
    arguments = parser.parse_args()
    name = f"state-{arguments.name}"
    target = OF_COORDINATORS / f"{name}.zip"
    if target.exists():
        parser.error(f"{target} exists, and stored data is never made again")
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        served = record(arguments.checkout.resolve(), folder)
        shutil.copytree(folder / "a1", OF_AGENTS / name)
        state = state_of_coordinator(folder)
        with zipfile.ZipFile(target, "x", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            archive.writestr("served.json", json.dumps(served))
            for file in sorted(state.rglob("*")):
                archive.write(file, "state" / file.relative_to(state))


if __name__ == "__main__":
    main()
