#!/usr/bin/env python3
"""Draws how often clients are off the truth of the moment, against messages, for Leeway and its rivals.

    testing/tools/tracking_charts.py WORKLOAD_DIR [--measured NAME SENT_PERCENT OFF_PERCENT]

It replays the workload with several budgets for estimates, and writes two charts to docs/plots.
"""
import argparse
import json
import sys
from concurrent.futures import ThreadPoolExecutor

from sweep import chart, leeway

BUDGETS = [0, 0.5, 1, 2, 3.3, 8]
OFF = "off the truth of the moment by more than the bound (%)"


def replay(workload, budget):
    """A point: its series, what sources send, what coordinators receive, and how often clients are off."""
    verdict = json.loads(leeway("replay", "--workload", workload, "--estimate-budget", str(budget), "--json"))["verdict"]
    if verdict["offences"]:
        sys.exit(f"offences with a budget of {budget}: {verdict['offences']}")
    traffic, off_share = verdict["figures"]["traffic"], verdict["figures"]["tracked"]["off_share"]
    return "Leeway", traffic["source_messages_percent"], traffic["coordinator_reports_percent"], 100 * off_share


def rival_points(costs):
    for cost in costs:
        if cost["rival"].startswith(("sampling, aligned", "sampling, every")):
            yield "sampling", cost["sent_percent"], cost["received_percent"], cost["outside_percent"]
        elif cost["rival"] == "classic, tuned":
            yield "classic filters", cost["sent_percent"], cost["received_percent"], cost["outside_percent"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload")
    parser.add_argument("--measured", nargs=3, action="append", default=[], help="a rival that was run by hand")
    args = parser.parse_args()
    rivals = json.loads(leeway("rivals", "--workload", args.workload, "--json"))
    with ThreadPoolExecutor(2) as pool:
        points = list(pool.map(lambda budget: replay(args.workload, budget), BUDGETS))
    points += rival_points(rivals["rivals"])
    points += [(name, float(sent), float(sent), float(off)) for name, sent, off in args.measured]
    for column, counter in ((1, "source_messages"), (2, "coordinator_reports")):
        chart(f"tracking-{rivals['workload']}-{counter}", f"Following the truth on {rivals['workload']}",
              [f"{counter} (% of streaming)", "design", OFF],
              [[round(point[column], 2), point[0], round(point[3], 2)] for point in points])


if __name__ == "__main__":
    main()
