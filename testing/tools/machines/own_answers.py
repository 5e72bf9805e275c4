"""Checks the answers about the machines themselves, as far as the plan tells their truth.

Nobody records what those agents read. But the plan says how many they are, so every answer's
members and one count are known.
"""

import json
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

COUNT_ID = "machines"
COUNT_QUERY = "count(cpu_pct >= 0) within 0"
BEAT_US = 1_800_000
ROUNDING = 1e-9

Answer = dict[str, Any]


def check(watched: Path, agents: int) -> None:
    """Prints how often each query was bounded, and raises ValueError if an answer is wrong."""
    by_query: dict[str, list[Answer]] = defaultdict(list)
    for line in watched.read_text(encoding="utf-8").splitlines():
        if line.startswith('{"answer"'):
            answer = json.loads(line)["answer"]
            if answer["status"] != "unavailable":
                by_query[answer["query"]].append(answer)
    if COUNT_ID not in by_query:
        raise ValueError(f"{watched} has no count of the machines")
    offences = []
    for query, answers in by_query.items():
        bounded = {it["timestamp_us"] for it in answers if it["status"] == "bounded"}
        beats = (answers[-1]["timestamp_us"] - answers[0]["timestamp_us"]) // BEAT_US + 1
        print(f"{query} was bounded at {len(bounded)} of {beats} beats")
        offences += list(_offences(answers, agents))
    if offences:
        raise ValueError(f"{len(offences)} offences, the first of {offences[0]}")


def _offences(answers: list[Answer], agents: int) -> Iterator[str]:
    latest_us = 0
    for answer in answers:
        lo, hi = answer["lo"], answer["hi"]
        if answer["members"] != agents:
            yield f"members: {answer}"
        if answer["query"] == COUNT_ID and not lo <= agents <= hi:
            yield f"containment: {answer}"
        if answer["status"] == "bounded" and hi - lo > answer["allowed_width"] + ROUNDING:
            yield f"width: {answer}"
        if answer["timestamp_us"] < latest_us:
            yield f"order: {answer}"
        latest_us = answer["timestamp_us"]
