#!/usr/bin/env python3
"""How soon clients see a workload's first surge in their sums.

    testing/tools/surge.py WORKLOAD_DIR RECORD_DIR

A sum counts from the moment at which it is twice its bound above where it was before the surge. A client has been
shown that once its number, from an answer or an estimate, is more than one bound above. It needs the referee in ../shared.
"""

import json
import sys
from pathlib import Path

import numpy as np

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[3] / "shared" / "referee"))
from record import MS, SECOND, Record
from tracking import beliefs, true_values

LOOK_EVERY = 20 * MS
LOOK_FOR = 2 * SECOND
SOON = 400 * MS


def surge_figures(workload_dir, record_dir):
    record = Record(workload_dir, record_dir)
    surge = next(fault for fault in record.faults if fault.kind == "surge")
    start = surge.start
    moments = np.arange(start - LOOK_EVERY, start + LOOK_FOR, LOOK_EVERY)
    fleet, delays = true_values(record, moments), []
    for (_, name), rows in beliefs(record, record_dir).items():
        query = record.queries[name]
        if query.agg != "sum" or query not in surge.dependent:
            continue
        truth = fleet[query.metric][:, record.members[query.selector]].sum(axis=1)
        before, put = truth[0], query.puts[0]
        bound = max(put.abs or 0, (put.rel or 0) * abs(before))
        moved = moments[truth > before + 2 * bound]
        if len(moved):
            shown = rows[(rows[:, 0] > start) & (rows[:, 1] > before + bound), 0]
            delays.append(shown[0] - moved[0] + LOOK_EVERY if len(shown) else np.inf)
    return {"surge_sums": len(delays), "surge_sums_shown_in_400ms": float(np.mean(np.array(delays) <= SOON))}


if __name__ == "__main__":
    print(json.dumps(surge_figures(*sys.argv[1:3])))
