"""Notes the processor time and memory of a machine's processes, as Linux counts them."""

import json
import os
import time
from collections import Counter
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
BUSIEST_THREADS = 8


def note_usage(pids: dict[str, int], file: Path) -> None:
    """Adds a line of running totals for each process that is still there."""
    with file.open("a", encoding="utf-8") as out:
        for name, pid in pids.items():
            try:
                row = {"name": name, "pid": pid, "at_s": round(time.time(), 2), **_usage(pid)}
            except (FileNotFoundError, ProcessLookupError):
                continue
            print(json.dumps(row), file=out)


def _usage(pid: int) -> dict[str, object]:
    process = Path("/proc", str(pid))
    threads: Counter[str] = Counter()
    for thread in process.glob("task/*"):
        name, ticks = _name_and_ticks(thread)
        threads[name.rstrip("0123456789#- ")] += ticks
    return {
        "cpu_s": _name_and_ticks(process)[1] / TICKS_PER_S,
        "resident_mb": int((process / "statm").read_text().split()[1]) * PAGE_BYTES >> 20,
        "threads_cpu_s": {
            name: ticks / TICKS_PER_S for name, ticks in threads.most_common(BUSIEST_THREADS)
        },
    }


def _name_and_ticks(task: Path) -> tuple[str, int]:
    name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
    user, system = rest.split()[11:13]
    return name, int(user) + int(system)
