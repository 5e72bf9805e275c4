#!/usr/bin/env python3
"""Sends a Grafana dashboard's requests to Leeway's Prometheus API and to a real Prometheus.

Both read the same exporters. A query agrees if both give series with the same labels, and each of
Leeway's values is within 2% of what Prometheus gives within two seconds of it. The test passes
if each agrees in one of three refreshes. It uses only loopback, takes about a minute, and
leaves nothing running.
"""

from __future__ import annotations

import argparse
import json
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from string import Template
from typing import Any, NamedTuple
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import urlopen

from compare import ROOT, Labels, start_fleet
from leeway import Client
from processes import Cluster, Processes, run_in_temporary_folder

WINDOW_S = 20
VARIABLES = {"node": "web-0", "instance": "web-0", "job": "node", "region": ".*",
             "diskdevices": ".+", "__rate_interval": f"{WINDOW_S}s"}
LABEL_VALUES = re.compile(r"label_values\((?:(.+),)?\s*(\w+)\)")
REFRESHES = 3
PANELS_IN_VIEW = 40
MARGIN, MARGIN_S = 0.02, 2
# This is the default bound of a question with irate.
IRATE_MARGIN = 0.25
NO_DATA = "neither has any series"


def call(server: str, path: str, parameters: dict[str, object]) -> Any:
    try:
        with urlopen(f"{server}/api/v1/{path}?{urlencode(parameters)}", timeout=60) as reply:
            return json.load(reply)
    except HTTPError as refusal:
        return json.load(refusal)


def requests_in(part: object) -> Iterator[str]:
    if isinstance(part, dict):
        for name, value in part.items():
            if name == "expr" or (name == "query" and LABEL_VALUES.match(str(value))):
                yield Template(value).safe_substitute(VARIABLES)
            yield from requests_in(value)
    elif isinstance(part, list):
        for item in part:
            yield from requests_in(item)


def series_of(reply: Any) -> dict[Labels, list[tuple[float, float]]]:
    return {tuple(sorted(each["metric"].items())):
            [(at_s, float(value)) for at_s, value in each.get("values") or [each["value"]]]
            for each in reply["data"]["result"]}


class Pair(NamedTuple):
    leeway: str
    prometheus: str

    def difference(self, request: str) -> str | None:
        if variable := LABEL_VALUES.match(request):
            match: dict[str, object] = {"match[]": variable[1]} if variable[1] else {}
            ours, theirs = (call(server, f"label/{variable[2]}/values", match) for server in self)
            return None if ours == theirs else f"{ours} is not {theirs}"
        for path in ("query_range", "query", "query_range"):
            now_s = int(time.time())
            span = {"query": request, "start": now_s - 3, "end": now_s, "step": 1}
            ours = call(self.leeway, path, span)
            is_new = path == "query_range" and "first asked" in str(ours.get("warnings"))
            if not is_new and (problem := self.difference_of_series(request, ours)):
                return problem
            time.sleep(1.5)
        return "it has no history" if is_new else None

    def difference_of_series(self, promql: str, reply: Any) -> str | None:
        now_s = time.time()
        span: dict[str, object] = {"query": promql, "start": now_s - 20, "end": now_s, "step": 0.5}
        theirs = series_of(call(self.prometheus, "query_range", span))
        if reply["status"] != "success":
            return NO_DATA if not theirs and "no_series" in reply["error"] else str(reply["error"])
        ours = series_of(reply)
        if ours.keys() != theirs.keys():
            unmatched = sorted(ours.keys() ^ theirs.keys())
            return f"only one has {unmatched[:3]}: {reply.get('warnings')}"
        for labels, values in ours.items():
            for at_s, value in values:
                near = [one for one_s, one in theirs[labels] if abs(one_s - at_s) <= MARGIN_S]
                margin = (IRATE_MARGIN if "irate(" in promql else MARGIN) * abs(value)
                if not (near and min(near) - margin <= value <= max(near) + margin):
                    return f"the values differ: {dict(labels)} is {value}, and not near {near}"
        return None


def compare(processes: Processes, requests: list[str], all_collectors: bool) -> dict[str, str]:
    """Returns the requests that agreed in no refresh, each with its last difference."""
    cluster = Cluster(processes)
    pair = Pair(cluster.url, start_fleet(processes, cluster, all_collectors))
    client = Client([cluster.url], timeout_s=120)
    client.put_query("filled", f"sum(min_over_time(up[{WINDOW_S + 5}s])) == 9")
    deadline_s = time.monotonic() + 180
    while (answer := client.answer("filled")).alert != "firing":
        assert time.monotonic() < deadline_s, f"the exporters did not all start: {answer}"
        time.sleep(1)
    problems = dict.fromkeys(requests, "")
    with ThreadPoolExecutor(PANELS_IN_VIEW) as panels:
        for _ in range(REFRESHES):
            found = zip(problems, panels.map(pair.difference, problems))
            problems = {request: problem for request, problem in found if problem}
    return problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    own = ROOT / "examples/fleet-dashboard.json"
    parser.add_argument("dashboard", nargs="?", type=Path, default=own)
    # Another's dashboard needs more of the node exporter's collectors. They are off by default
    # because some fail on some hosts. See journal/questions.md.
    parser.add_argument("--all-collectors", action="store_true")
    options = parser.parse_args()
    requests = list(dict.fromkeys(requests_in(json.loads(options.dashboard.read_text()))))
    problems: dict[str, str] = {}
    run_in_temporary_folder(
        lambda started: problems.update(compare(started, requests, options.all_collectors)))
    differing = {request: problem for request, problem in problems.items() if problem != NO_DATA}
    for request, problem in differing.items():
        print(f"{request}\n  {problem}")
    print(f"Of {len(requests)} requests, {len(requests) - len(problems)} agreed,"
          f" {len(differing)} differed, and {len(problems) - len(differing)} had no series.")
    raise SystemExit(bool(problems))


if __name__ == "__main__":
    main()
