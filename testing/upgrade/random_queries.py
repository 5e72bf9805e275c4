#!/usr/bin/env python3
"""Checks that an upgrade keeps random queries, their answers and their pages.

What the earlier checkout said before the upgrade is the truth.

    testing/upgrade/random_queries.py OLD_CHECKOUT [--seed N] [--new CHECKOUT]
"""

import argparse
import random
import shutil
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path
from typing import Any

import contents
from cluster import HTTP, RELAYS, Cluster

SERVERS = {"a1": ("ams", 10), "a2": ("ams", 20), "f1": ("fra", 95)}
IDLE_SERVERS = 1500
QUERIES = 120
SETTLING_S = 15
Groups = dict[tuple[str, ...], Any]


def random_query(chance: random.Random) -> str:
    metric = chance.choice(["load", "queue", "queue", "node_load1"])
    server = chance.choice(["id", "instance"]) if metric != "node_load1" else "instance"
    tests = [chance.choice([f'{server}="a1"', f'{server}=~"a2|f1"', 'site=~"ams|fra"'])]
    if metric == "queue" and chance.random() < 0.5:
        tests.append(chance.choice(['pool="a"', 'pool!="a"']))
    by = chance.choice(["", "by (site)", f"by ({server})"] + ["by (pool)"] * (metric == "queue"))
    operation = chance.choice(["sum", "max", "min", "avg"])
    every_ms = chance.choice([200, 300, 900])
    ending = chance.choice(["within 1", f"within 5% every {every_ms}ms", "> 50", "< 5",
                            "> 50 tolerate 1 missing"])
    return f"{operation} {by} ({metric}{{{','.join(tests)}}}) {ending}"


def decided_groups(answer: Any) -> Groups:
    """Goes by the labels' values, since the label "id" may have become "instance"."""
    return {tuple(group.get("labels", {}).values()): group
            for group in answer.get("groups", [answer]) if group.get("status") == "bounded"}


def agrees(before: Groups, after: Groups) -> bool:
    if any("alert" in group for group in before.values()):
        firing = [{key for key, group in groups.items() if group.get("alert") == "firing"}
                  for groups in (before, after)]
        return firing[0] == firing[1]
    return before.keys() == after.keys() and all(
        float(group["lo"]) <= float(after[key]["hi"])
        and float(after[key]["lo"]) <= float(group["hi"]) for key, group in before.items())


def page_starts(backup: Any) -> set[tuple[str, int]]:
    return {(pages["query"], group["fired_us"])
            for pages in backup.get("pages", backup.get("episodes", []))
            for group in pages["groups"]}


def compare(cluster: Cluster, old: Path, new: Path, chance: random.Random) -> list[str]:
    """Returns what the upgrade has changed."""
    cluster.start_member(old)
    cluster.start_coordinators_and_relays(old)
    idle = [{"id": f"idle{n}", "labels": {"site": "idle"}} for n in range(IDLE_SERVERS)]
    cluster.send("PUT", "backup",
                 cluster.get("backup") | {"zones": [{"name": "idle", "sources": idle}]})
    for metric in ("load", "queue"):
        cluster.send("PUT", f"metrics/{metric}", contents.metric(chance.randint(100, 1000)))
    for name, server in SERVERS.items():
        cluster.start_agent(old, name, *server)
    contents.wait_for_sources(cluster, IDLE_SERVERS + len(SERVERS))
    tried = {f"q{n}": random_query(chance) for n in range(QUERIES)}
    texts = {name: text for name, text in tried.items()
             if cluster.send("PUT", f"queries/{name}", {"query": text}) == 200}
    time.sleep(SETTLING_S)
    answers = {name: groups for name in texts if (groups := decided_groups(cluster.answer(name)))}
    pages = page_starts(cluster.get("backup"))
    print(f"Comparing {len(texts)} queries, {len(answers)} answers and {len(pages)} pages")
    if not answers:
        return ["the earlier checkout answered nothing"]

    cluster.stop(*HTTP, *RELAYS, *SERVERS)
    cluster.start_coordinators_and_relays(new)
    for name, server in SERVERS.items():
        cluster.start_agent(new, name, *server)
    time.sleep(SETTLING_S)
    backup = cluster.get("backup")
    kept = {query["id"] for query in backup["queries"]}
    return ([f"lost: {text}" for name, text in texts.items() if name not in kept]
            + [f"answered otherwise: {texts[name]}: {cluster.answer(name)}" for name in answers
               if name in kept and not agrees(answers[name], decided_groups(cluster.answer(name)))]
            + [f"page ended: {texts[name]}" for name, _ in pages - page_starts(backup)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path)
    parser.add_argument("--new", type=Path, default=Path(__file__).parents[2])
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="leeway-upgrade-"))
    with closing(Cluster(folder)) as cluster:
        changes = compare(cluster, options.old.resolve(), options.new.resolve(),
                          random.Random(options.seed))
    if changes:
        sys.exit("\n".join([*changes, f"The logs are in {folder}"]))
    shutil.rmtree(folder)
    print("The upgrade changed nothing")


if __name__ == "__main__":
    main()
