"""Fills a cluster with one of everything. A release refuses what it does not have yet."""

import subprocess
import time
from pathlib import Path

from cluster import HTTP, Cluster, wait_until

SERVERS = {"a1": ("ams", 10), "a2": ("ams", 20), "hot": ("ams", 950), "f1": ("fra", 95),
           "resting": ("fra", 40), "retired": ("fra", 50), "gone": ("fra", 60)}
LIVE = '{site=~"ams|fra"}'
WRITES_UNTIL_A_SNAPSHOT = 520
MONTH_MS = 30 * 24 * 3_600_000


def metric(most: int) -> dict[str, object]:
    return {"unit": "", "min": 0, "max": most, "resolution": 1}


def write(cluster: Cluster, method: str, path: str, body: object = None, after: str = "") -> None:
    print(cluster.send(method, path, body, after), method, path, flush=True)


def put(cluster: Cluster, name: str, query: str, **metadata: object) -> None:
    write(cluster, "PUT", f"queries/{name}", dict(metadata, query=query))


def put_queries(cluster: Cluster, prefix: str) -> None:
    for name, query in {
        "gauge": 'sum(load{id=~"a1|a2"}) within 1',
        "grouped": f"avg(load{LIVE}) by (site) within 5% every 1s",
        "alert": f"max(load{LIVE}) > 90",
        "tolerant": f"max(load{LIVE}) by (site) > 90 tolerate 2 missing",
        "none": 'count(load{id=~"a1|a2"} > 99) < 1',
        "series": 'sum by (pool) (queue{site="ams",instance=~"a1|a2"}) within 1',
        "either-label": f"sum by (rack) (queue{LIVE}) within 1",
    }.items():
        put(cluster, f"{prefix}-{name}", query)
    # So many differ only in a label's value that the last share a term.
    for number in range(10):
        put(cluster, f"{prefix}-lane{number}", f'sum(queue{{lane="l{number}"}}) within 1')
    # From version 7 on, this spelling has the meaning that the first had before.
    put(cluster, f"{prefix}-none", 'count_or_zero(load{id=~"a1|a2"} > 99) < 1')
    put(cluster, f"{prefix}-labelled", f"min(load{LIVE}) < 1",
        labels={"severity": "page"}, annotations={"summary": "Zu kühl"})
    # From version 9 on, the page of a rule has its server's labels.
    put(cluster, f"{prefix}-rule",
        f"load{LIVE} > 90 for 0s keep_firing_for 1m allow partial windows, no series",
        annotations={"leeway_rule_file": "rules.yml"})


def apply_rules(cluster: Cluster, checkout: Path, prefix: str) -> None:
    """Loads a recording rule, an alert that fires and one that waits, and asks a question."""
    rules = cluster.folder / f"{prefix}.yml"
    rules.write_text(f"""
        groups:
        - name: {prefix}
          rules:
          - record: {prefix}:load:max
            expr: max(load{LIVE})
          - alert: {prefix}Firing
            expr: {prefix}:load:max > 90
          - alert: {prefix}Waiting
            expr: {prefix}:load:max > 90
            for: 1h
        """)
    for command in (["apply", rules.name], ["ask", f"max(load{LIVE})"]):
        subprocess.run([checkout / "leeway", *command, "--server", f"http://{HTTP['c1']}"],
                       cwd=cluster.folder, check=False)


def expect(cluster: Cluster, *servers: str) -> None:
    groups = [{"targets": list(servers), "labels": {"site": "fra"}}]
    write(cluster, "PUT", "inventory?force=true", groups)


def fill_snapshot(cluster: Cluster, checkout: Path) -> None:
    # So many sources let a query exceed the limits on groups and on polling.
    idle = [{"id": f"idle{n}", "labels": {"site": "idle", "instance": f"i{n % 2}"}}
            for n in range(1200)]
    write(cluster, "PUT", "backup",
          cluster.get("backup") | {"zones": [{"name": "idle", "sources": idle}]})
    for name in ("unused", "load"):
        write(cluster, "PUT", f"metrics/{name}", metric(100))
    for name, (zone, load) in SERVERS.items():
        if name != "a2":
            cluster.start_agent(checkout, name, zone, load)
    wait_for_sources(cluster, len(idle) + len(SERVERS) - 1)
    put_queries(cluster, "early")
    apply_rules(cluster, checkout, "early")
    put(cluster, "deleted", "min(load) within 1")
    expect(cluster, "retired", "unlisted")
    for name in ("early", "ended"):
        write(cluster, "PUT", f"maintenance/{name}",
              {"duration_ms": MONTH_MS, "sources": ["resting"]})
    wait_until("the alert fires", lambda: is_firing(cluster, "early-alert"))
    for n in range(WRITES_UNTIL_A_SNAPSHOT):
        cluster.send("PUT", "queries/replaced", {"query": f"max(load{LIVE}) within {n + 1}"})


def fill_tail(cluster: Cluster, checkout: Path) -> None:
    enrolled = count_sources(cluster)
    cluster.start_agent(checkout, "a2", *SERVERS["a2"])
    wait_for_sources(cluster, enrolled + 1)
    put_queries(cluster, "late")
    apply_rules(cluster, checkout, "late")
    put(cluster, "replaced", f"max(load{LIVE}) within 7")
    put(cluster, "by-instance", 'max(load{site="idle"}) by (instance) > 90')
    write(cluster, "DELETE", "queries/deleted")
    write(cluster, "DELETE", "metrics/unused")
    write(cluster, "PUT", "metrics/late", metric(5))
    write(cluster, "PUT", "settings", cluster.get("settings") | {"retire_after_ms": MONTH_MS})
    expect(cluster, "retired", "f1", "awaited")
    write(cluster, "PUT", "maintenance/late",
          {"duration_ms": MONTH_MS, "selector": '{id=~"idle1."}'})
    write(cluster, "DELETE", "maintenance/ended")
    cluster.kill("retired", "gone")
    time.sleep(5)
    for name in ("retired", "gone"):
        write(cluster, "DELETE", f"sources/{name}")

    # These reach the log, and are refused only when they are applied.
    put(cluster, "early-gauge", "sum(load) within 1 every 200ms")
    write(cluster, "PUT", "queries/replaced", {"query": "min(load) within 9"}, after="1")
    write(cluster, "DELETE", "metrics/load")
    write(cluster, "PUT", "maintenance/early", {"duration_ms": 60_000, "sources": ["nobody"]})

    wait_until("the alert fires", lambda: is_firing(cluster, "late-alert"))


def count_sources(cluster: Cluster) -> int:
    return sum(len(zone["sources"]) for zone in cluster.get("backup").get("zones", []))


def wait_for_sources(cluster: Cluster, count: int) -> None:
    wait_until(f"{count} sources are enrolled", lambda: count_sources(cluster) == count)


def is_firing(cluster: Cluster, query: str) -> bool:
    return bool(cluster.answer(query).get("alert") == "firing")
