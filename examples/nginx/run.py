#!/usr/bin/env python3
"""Watches two real nginx servers with Leeway, and checks its answers against the load's own count.

It needs nginx, uses only loopback, takes about a minute, and leaves nothing running.
"""

from __future__ import annotations

import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))

from leeway import Answer, Client
from load import Load, error_percent, requests_per_second
from processes import Cluster, Processes, WebServer, run_in_temporary_folder

QUERIES = {
    "requests": 'sum(nginx_requests_per_second{pool="web"}) within 2%',
    "errors": 'max(error_rate{pool="web"}) within 0.25',
    "clients": 'sum(nginx_connections{pool="web"}) within 0.25',
}
MAXIMA = {"nginx_requests_per_second": 100_000, "error_rate": 100, "nginx_connections": 100_000}

PATIENCE_S = 60
# Until a change has passed through the agent's window and its last sample.
SETTLING_S = 6.5
# An input's value stands for at most two intervals after its last sample.
MAX_AGE_S = 2


def expect(condition: bool, problem: str) -> None:
    if not condition:
        raise AssertionError(problem)


def first_answer(
    client: Client, query: str, after_s: float, wanted: Callable[[Answer], bool]
) -> Answer:
    """The first answer, for an instant after this one, that is as wanted."""
    deadline_s = time.monotonic() + PATIENCE_S
    while True:
        answer = client.answer(query)
        if answer.timestamp_us > after_s * 1e6 and wanted(answer):
            return answer
        expect(time.monotonic() < deadline_s, f"gave up waiting; the last answer was {answer}")
        time.sleep(0.1)


def counted(query: str, loads: list[Load], at_s: float) -> tuple[float, float]:
    """What the load generators say that the answer should be."""
    if query == "clients":
        return len(loads), len(loads)
    if query == "requests":
        los, his = zip(*(load.counted(requests_per_second, at_s) for load in loads))
        return sum(los), sum(his)
    los, his = zip(*(load.counted(error_percent, at_s) for load in loads))
    return max(los), max(his)


def expect_agreement(client: Client, loads: list[Load], beats: int) -> None:
    def is_whole(answer: Answer) -> bool:
        return answer.status == "bounded" and answer.members == len(loads)

    first_answer(client, "requests", time.time(), is_whole)
    after_s = time.time() + SETTLING_S
    for _ in range(beats):
        answers = [first_answer(client, query, after_s, is_whole) for query in QUERIES]
        for answer in answers:
            assert answer.interval is not None
            lo, hi = answer.interval
            least, most = counted(answer.query, loads, answer.timestamp_us / 1e6)
            print(f"  {answer.query:9} {lo:7.2f} to {hi:7.2f}   counted {least:7.2f} to {most:7.2f}")
            expect(lo <= most and least <= hi, f"{answer} disagrees with the load generator")
        after_s = answers[0].timestamp_us / 1e6


def expect_widening(client: Client, stopped: WebServer, survivor: Load) -> None:
    after_s = time.time() + MAX_AGE_S
    for query in QUERIES:
        answer = first_answer(client, query, after_s, lambda answer: answer.members > 0)
        print(f"  {query:9} {answer.status}: {answer.reason} {list(answer.missing_sources)}")
        expect(answer.status != "bounded", f"{answer} hides that nginx is down")
    answer = first_answer(client, "requests", after_s, lambda answer: answer.missing == 1)
    expect(answer.status == "widened" and answer.interval is not None, f"{answer} is not widened")
    expect(answer.missing_sources == (stopped.name,), f"{answer} blames the wrong server")
    assert answer.interval is not None
    least, most = counted("requests", [survivor], answer.timestamp_us / 1e6)
    expect(answer.interval.lo <= most and least <= answer.interval.hi, f"{answer} is wrong")


def tour(processes: Processes) -> None:
    cluster = Cluster(processes)
    one, two = (WebServer(processes, name, cluster.relay_port) for name in ("web-1", "web-2"))
    loads = [Load(one.port, 200, fail_every=20), Load(two.port, 100, fail_every=50)]
    for load in loads:
        processes.callback(load.close)
    client = Client([cluster.url], timeout_s=PATIENCE_S)
    client.list_queries()  # Waits for the cluster to start.
    for metric, most in MAXIMA.items():
        cluster.command("metric", "add", metric, "--min=0", f"--max={most}", "--resolution=0.01")
    for name, query in QUERIES.items():
        client.put_query(name, query)

    print("300 requests a second; 5% of web-1's fail")
    expect_agreement(client, loads, beats=3)

    print("web-1's log is rotated, its load doubles, and 10% fail")
    one.rotate_log()
    loads[0].per_second, loads[0].fail_every = 400, 10
    expect_agreement(client, loads, beats=3)

    print("web-2's nginx stops")
    two.stop_nginx()
    expect_widening(client, two, loads[0])

    print("It starts again, with its counters at zero")
    two.start_nginx()
    expect_agreement(client, loads, beats=1)

    print("web-2's agent gets SIGTERM, and retires")
    two.agent.terminate()
    two.agent.wait(PATIENCE_S)
    expect_agreement(client, loads[:1], beats=1)

    megabytes = one.agent_peak_megabytes()
    print(f"web-1's agent peaked at {megabytes:.0f} MB resident")
    expect(megabytes < 100, "an agent must stay under 100 MB")


def main() -> None:
    run_in_temporary_folder(tour)
    print("Every answer agreed.")


if __name__ == "__main__":
    main()
