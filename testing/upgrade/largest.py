#!/usr/bin/env python3
"""Restores a catalog that is near every limit at once, in an incident, with the packaged heaps.
Then backs it up, loses the catalog, and restores that backup. Run it in a built checkout."""

import base64
import json
import os
import random
import shutil
import string
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from cluster import HTTP, Cluster, request, wait_until

CHECKOUT = Path(__file__).resolve().parents[2]
ZONES, SERVERS_PER_ZONE = 40, 1_500
QUERIES, ALERTS, PAGES_PER_ALERT = 20_000, 1_600, 22
# Each server's own 440 names fill the 128 MB that profiles may take.
BYTES_OF_NAMES = 1_760
PIECE_BYTES = 192 << 10


def unsigned(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + unsigned(number >> 7)


def id_of(server: int) -> str:
    return f"server-{server:05}.some-site.example.net"


def owner_of(query: int) -> str:
    """One token may have only a third of the room for pages."""
    return f"team-{query % 4}"


def source(server: int) -> dict[str, Any]:
    labels = {f"label_{k}": f"value-{server % (k + 2)}-of-the-label" for k in range(22)}
    labels |= {"site": f"z{server // SERVERS_PER_ZONE}", "host": f"h{server}"}
    gauges = [f"gauge_{k}_of_the_server" for k in range(31)] + ["load"]
    return {"id": id_of(server), "labels": labels, "metrics": sorted(gauges), "inputs": True}


def profiles(dice: random.Random, servers: range) -> dict[str, Any]:
    """Each record is one job with no labels and with names of its own, as ProfileRecord has it."""
    head = b"\0\1\1\0\0" + unsigned(BYTES_OF_NAMES)
    records = (head + dice.randbytes(BYTES_OF_NAMES) + b"\0\0\0\0" for _ in servers)
    whole = unsigned(len(servers)) + b"".join(records)
    pieces = [whole[at:at + PIECE_BYTES] for at in range(0, len(whole), PIECE_BYTES)]
    return {"records": [base64.b64encode(piece).decode() for piece in pieces],
            "servers": [[id_of(server)] for server in servers]}


def query(number: int, dice: random.Random, words: list[str]) -> dict[str, Any]:
    load = f'load{{site="z{number % ZONES}"}}'
    text = (f"max({load}) by (label_20) > {500 + number}" if number < ALERTS
            else f"sum({load}) within {number}")
    return {"id": f"q{number}", "query": text, "revision": number + 1, "owner": owner_of(number),
            "annotations": {"summary": " ".join(dice.choices(words, k=700))[:3_900]}}


def pages(alert: int) -> dict[str, Any]:
    groups = [{"labels": {"label_20": f"value-{group}-of-the-label"}, "fired_us": 7, "members": 5,
               "servers": [], "number": 0, "excused_list": (alert + 1) % ZONES}
              for group in range(PAGES_PER_ALERT)]
    return {"query": f"q{alert}", "owner": owner_of(alert), "groups": groups}


def largest() -> dict[str, Any]:
    dice = random.Random(1)
    words = ["".join(dice.choices(string.ascii_lowercase, k=6)) for _ in range(2_000)]
    servers = range(ZONES * SERVERS_PER_ZONE)
    zones = [servers[at:at + SERVERS_PER_ZONE] for at in servers[::SERVERS_PER_ZONE]]
    return {
        "format": 4, "revision": QUERIES, "cluster": 5,
        "settings": {"lease_ms": 2_000, "retire_after_ms": 0},
        "metrics": [{"name": "load", "unit": "", "min": 0, "max": 1_000, "resolution": 1}],
        "zones": [{"name": f"z{number}", "sources": list(map(source, zone))}
                  for number, zone in enumerate(zones)],
        "queries": [query(number, dice, words) for number in range(QUERIES)],
        "inventory": [{"id": id_of(server), "labels": {}} for server in servers],
        "excused": [list(map(id_of, zone)) for zone in zones],
        "pages": list(map(pages, range(ALERTS))),
        "profiles": profiles(dice, servers),
    }


def contents(file: Path) -> dict[str, Any]:
    """It leaves out the excused, whom a running coordinator narrows down to each page's group."""
    backup = json.loads(file.read_text())
    return {
        "queries": {one["id"]: one["annotations"] for one in backup["queries"]},
        "sources": {one["id"]: one for zone in backup["zones"] for one in zone["sources"]},
        "inventory": sorted(one["id"] for one in backup["inventory"]),
        "pages": {(one["query"], str(page["labels"]))
                  for one in backup["pages"] for page in one["groups"]},
        "profiled": sorted(id for some in backup["profiles"]["servers"] for id in some),
    }


def start_empty(cluster: Cluster) -> None:
    cluster.kill(*cluster.running)
    shutil.rmtree(cluster.folder / "catalog", ignore_errors=True)
    os.environ["LEEWAY_JAVA_OPTS"] = "-Xmx512m -XX:+ExitOnOutOfMemoryError"
    cluster.start_member(CHECKOUT)
    os.environ["LEEWAY_JAVA_OPTS"] = "-Xmx2g -XX:+ExitOnOutOfMemoryError"
    cluster.start_coordinator(CHECKOUT, "c1")
    os.environ["LEEWAY_JAVA_OPTS"] = "-Xmx128m"
    wait_until("it is ready", lambda: request("GET", f"http://{HTTP['c1']}/readyz")[0] == 200)


def run(command: str, file: Path) -> None:
    began = time.monotonic()
    subprocess.run([CHECKOUT / "leeway", command, file, "--server", f"http://{HTTP['c1']}"],
                   check=True)
    print(f"{command} of {file.stat().st_size >> 20} MiB took {time.monotonic() - began:.0f} s",
          flush=True)


def main() -> int:
    folder = Path(tempfile.mkdtemp(prefix="leeway-largest-"))
    print("The logs are in", folder, flush=True)
    file = folder / "backup.json"
    file.write_text(json.dumps(largest()))
    wanted = contents(file)
    cluster = Cluster(folder)
    try:
        for _ in range(2):
            start_empty(cluster)
            run("restore", file)
            run("backup", file)
            lost = [part for part, held in contents(file).items() if held != wanted[part]]
            if lost:
                print("These parts differ:", lost)
                return 1
    finally:
        cluster.close()
    shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
