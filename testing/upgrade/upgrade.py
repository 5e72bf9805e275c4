#!/usr/bin/env python3
"""Upgrades a running cluster of a built checkout to this one, by the changelog's steps.

It needs prometheus-alertmanager, and ends with an error at the first promise that is broken.

    testing/upgrade/upgrade.py OLD_CHECKOUT
"""

import argparse
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import contents
from cluster import ALERTMANAGER, HTTP, LINKS, RELAYS, Cluster, address, request, wait_until

NEW = Path(__file__).resolve().parents[2]
PAGING = ("--alertmanager", f"http://{ALERTMANAGER}")
AGENTS = ("a1", "a2", "f1", "resting")
WATCH_S = 30
WRITERS = 4
OLDEST_AGENT = 11
MOST_WRITES = 4_000


def check(promise: str, is_kept: bool, seen: object) -> None:
    if not is_kept:
        raise AssertionError(f"broken: {promise}; seen: {seen}")


def start_alertmanager(cluster: Cluster) -> None:
    config = cluster.folder / "alertmanager.yml"
    config.write_text("route: {receiver: nobody}\nreceivers: [{name: nobody}]\n")
    cluster.start("alertmanager", "prometheus-alertmanager", f"--config.file={config}",
                  f"--storage.path={cluster.folder / 'alertmanager'}",
                  f"--web.listen-address={ALERTMANAGER}", "--cluster.listen-address=")


def open_pages() -> set[tuple[str, str]]:
    """Returns the labels and the start of each page of the alerts that are meant to fire."""
    return {(str(sorted(page["labels"].items())), page["startsAt"])
            for page in request("GET", f"http://{ALERTMANAGER}/api/v2/alerts")[1]
            if page["labels"]["alertname"].endswith(("-alert", "-tolerant"))}


def stored(backup: Any) -> dict[str, object]:
    return {
        # Version 5 also saved the rankings that coordinators register for as long as they need.
        "queries": {query["id"]: query["revision"] for query in backup["queries"]
                    if query["owner"] != "(alerting)"},
        "sources": {source["id"]: (zone["name"], source["labels"])
                    for zone in backup["zones"] for source in zone["sources"]},
        "inventory": {source["id"]: source["labels"] for source in backup["inventory"]},
        "settings": {"passing_labels": ["exported_instance", "instance", "pod"],
                     "controller_tokens": []}
        | backup["settings"],
        **{part: backup[part] for part in ("metrics", "maintenance")},
    }


def holds(answer: Any, truth: float) -> bool:
    return float(answer.get("lo", "-inf")) <= truth <= float(answer.get("hi", "inf"))


def watch(cluster: Cluster, pages: set[tuple[str, str]]) -> None:
    """Checks for a while that every answer is true, and that no page ends or begins anew."""
    deadline = time.monotonic() + WATCH_S
    while time.monotonic() < deadline:
        for age in ("early", "late"):
            total = cluster.answer(f"{age}-gauge")
            check("the sum of gauges is true", holds(total, 30), total)
            for group in cluster.answer(f"{age}-series").get("groups", []):
                truth = {"a": 30, "b": 2}.get(group["labels"].get("pool"))
                check("the sums of series are true", truth is None or holds(group, truth), group)
        check("every page stays open", pages == open_pages(), open_pages())
        time.sleep(0.2)


def check_bounded(cluster: Cluster, *kinds: str) -> None:
    for name in (f"{age}-{kind}" for age in ("early", "late") for kind in kinds):
        wait_until(f"{name} is bounded", lambda: cluster.answer(name).get("status") == "bounded")


def protocol(cluster: Cluster) -> int:
    return max(each["protocol"] for each in cluster.get("status")["coordinators"])


def check_old_processes_are_refused(cluster: Cluster, old: Path) -> None:
    print("Starting an old relay and an old coordinator", flush=True)
    cluster.start("old-relay", old / "leeway", "relay", "--zone", "old", "--listen", address(22),
                  "--coordinators", LINKS["c1"])
    wait_until("the log names the cure", lambda: "upgrade the process that wrote it"
               in (cluster.folder / "c1.log").read_text())
    cluster.stop("old-relay")
    cluster.stop("c2")
    cluster.start_coordinator(old, "c2")
    wait_until("the old coordinator stops", lambda: cluster.running["c2"].poll())
    cluster.start_coordinator(NEW, "c2", *PAGING)


def upgrade_agents(cluster: Cluster) -> None:
    for name in AGENTS:
        cluster.stop(name)
        cluster.start_agent(NEW, name, *contents.SERVERS[name])


def upgrade(cluster: Cluster, old: Path) -> bool:
    """Returns whether the protocol's version rose. If not, old and new processes may mix."""
    start_alertmanager(cluster)
    cluster.start_member(old)
    cluster.start_coordinators_and_relays(old, *PAGING)
    contents.fill_snapshot(cluster, old)
    contents.fill_tail(cluster, old)
    wait_until("all the pages are open", lambda: len(open_pages()) == 6)
    cluster.kill("hot")
    pages = open_pages()

    print("Backing up, and restarting the coordinators and the relays", flush=True)
    before = stored(cluster.get("backup"))
    old_protocol = protocol(cluster)
    began = time.monotonic()
    cluster.stop(*HTTP, *RELAYS)
    cluster.start_coordinators_and_relays(NEW, *PAGING)
    if old_protocol < OLDEST_AGENT:
        upgrade_agents(cluster)
    check_bounded(cluster, "gauge", "none")
    print(f"The gauges are bounded after {time.monotonic() - began:.0f} s", flush=True)
    watch(cluster, pages)
    check_bounded(cluster, "series")
    check("a count of none is still 0", contents.is_firing(cluster, "late-none"), None)

    is_newer = protocol(cluster) > old_protocol
    if is_newer:
        check_old_processes_are_refused(cluster, old)

    print("Upgrading the catalog's member and the agents", flush=True)
    cluster.stop("member")
    cluster.start_member(NEW)
    upgrade_agents(cluster)
    watch(cluster, pages)
    check_bounded(cluster, "gauge", "none", "series")
    after = stored(cluster.get("backup"))
    for part in before:
        check(f"the {part} are as they were", after[part] == before[part], after[part])
    return is_newer


def upgrade_under_writes(cluster: Cluster, old: Path) -> None:
    """Starts a new coordinator beside an old one that takes writes, and kills it at the cut."""
    print("Converting under an old coordinator's writes", flush=True)
    cluster.start_member(old)
    cluster.start_coordinator(old, "c1")
    wait_until("it takes writes",
               lambda: cluster.send("PUT", "metrics/load", contents.metric(100)) == 200)
    confirmed = set()

    def write(writer: int) -> None:
        for name in (f"q{writer}-{n}" for n in range(MOST_WRITES)):
            if cluster.running["c1"].poll() is not None:
                return
            if cluster.send("PUT", f"queries/{name}", {"query": "sum(load) within 1"}) == 200:
                confirmed.add(name)
            time.sleep(0.02)

    cluster.start_coordinator(NEW, "c2")
    with ThreadPoolExecutor(WRITERS) as writers:
        list(writers.map(write, range(WRITERS)))
    check("the old coordinator stops", cluster.running["c1"].poll() is not None, "it running")
    cluster.kill("c2", "member")
    cluster.start_member(old)
    cluster.start_coordinators_and_relays(NEW)
    kept = {query["id"] for query in cluster.get("backup")["queries"]}
    check("every confirmed write is kept", bool(confirmed) and confirmed <= kept, confirmed - kept)
    print(f"All {len(confirmed)} confirmed writes are kept", flush=True)


def cluster_in(folder: Path) -> closing[Cluster]:
    folder.mkdir()
    return closing(Cluster(folder))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path)
    old = parser.parse_args().old.resolve()
    # This builds the checkout, which several processes must not do at once.
    subprocess.run([NEW / "leeway", "--version"], check=True)
    folder = Path(tempfile.mkdtemp(prefix="leeway-upgrade-"))
    print(f"The logs are in {folder}, which stays if the upgrade fails", flush=True)
    with cluster_in(folder / "upgrade") as cluster:
        is_newer = upgrade(cluster, old)
    if is_newer:
        with cluster_in(folder / "upgrade_under_writes") as cluster:
            upgrade_under_writes(cluster, old)
    shutil.rmtree(folder)
    print("The upgrade lost no query, source or page")


if __name__ == "__main__":
    main()
