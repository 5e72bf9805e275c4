"""Sends a region's traffic elsewhere while its egress is near capacity.

With `./leeway up` running, from clients/python:

    python3 -m examples.overflow_controller 'sum(egress_mbps)' --capacity 1000000

It shows the two habits of a safe controller: act only on an answer's `usable` interval, and only
when the whole of that is on one side of the threshold. Its query tolerates a few missing servers, so
it keeps working on an ordinary day, and holds still when a whole site is cut off.
"""

from __future__ import annotations

import argparse
import contextlib

from leeway import Answer, Client, Deleted, LeewayError

QUERY_ID = "overflow-controller"
START_AT = 0.9
STOP_AT = 0.8
TOLERANCE = "tolerate 0.1% or 2 missing"


def should_overflow(answer: Answer, capacity: float, overflowing: bool) -> bool:
    egress = answer.usable
    if egress is None:
        return overflowing
    if egress.lo > START_AT * capacity:
        return True
    if egress.hi < STOP_AT * capacity:
        return False
    return overflowing


def control(client: Client, egress: str, capacity: float) -> None:
    client.put_query(QUERY_ID, f"{egress} within 1% {TOLERANCE}")
    overflowing = False
    with client.watch([QUERY_ID]) as watch:
        for event in watch:
            if isinstance(event, Deleted):
                return
            if isinstance(event, Answer):
                overflowing = should_overflow(event, capacity, overflowing)
                # A real controller would set the load balancer's weights here.
                print("overflow", "on: " if overflowing else "off:", describe(event), flush=True)


def describe(answer: Answer) -> str:
    egress = answer.usable
    if egress is None:
        return f"holding, as the answer is {answer.status} ({answer.reason})"
    without = f", without {answer.missing} missing" if answer.act_on == "reported" else ""
    return f"egress is between {egress.lo} and {egress.hi}{without}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("egress", help="the region's egress, as a query without its bound")
    parser.add_argument("--capacity", type=float, required=True, help="in the metric's unit")
    parser.add_argument(
        "--server",
        default="http://127.0.0.1:7400,http://127.0.0.1:7401,http://127.0.0.1:7402",
        help="the coordinators, separated by commas",
    )
    options = parser.parse_args()
    try:
        with contextlib.suppress(KeyboardInterrupt):
            control(Client(options.server.split(",")), options.egress, options.capacity)
    except LeewayError as error:
        parser.exit(1, f"{error}\n")


if __name__ == "__main__":
    main()
