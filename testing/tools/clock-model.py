#!/usr/bin/env python3
"""The most answers that can be bounded when sources know the time only by round trips. Needs numpy.

It reads a workload's values, and takes each source to report all that it held over an interval as
long as its round trip. Filters, loss and delay are left out. See journal/far-clocks.md.

    clock-model.py WORKLOAD --round-trips 20,90,180,300    # dealt to the sites in turn
    clock-model.py WORKLOAD                                # to the nearest coordinator of network.json
"""
import argparse
import csv
import json
from pathlib import Path

import numpy as np

BEAT_MS = 1800
RETRY_MS = 450
AGGREGATES = {"sum": np.sum, "avg": np.mean, "max": np.max, "min": np.min}


def round_trips_ms(folder, labels, dealt):
    if dealt:
        site = np.unique(labels["site"], return_inverse=True)[1]
        return np.array(dealt)[site % len(dealt)]
    network = json.loads((folder / "network.json").read_text())
    links = {frozenset(link["between"]): link["round_trip_ms"] for link in network["links"]}
    nearest = {region: min(links.get(frozenset((region, other)), 0) for other in network["coordinators"])
               for region in set(labels["region"])}
    return np.array([nearest[region] for region in labels["region"]])


class Model:
    def __init__(self, folder, dealt, extra_ms):
        self.outline = json.loads((folder / "workload.json").read_text())
        with open(folder / "sources.csv") as file:
            rows = list(csv.DictReader(file))
        labels = {name: np.array([row[name] for row in rows]) for name in rows[0]}
        self.size = len(rows)
        self.metrics = [metric["name"] for metric in self.outline["metrics"]]
        self.values = np.memmap(folder / "values.f32", "<f4", "r").reshape(-1, self.size, len(self.metrics))
        self.phase_ms = labels["phase_ms"].astype(float)
        self.uncertainty_ms = round_trips_ms(folder, labels, dealt) + extra_ms
        operations = map(json.loads, (folder / "queries.jsonl").read_text().splitlines())
        self.queries = [query for query in operations if query["step"] == 0 and query["agg"] in AGGREGATES]
        for query in self.queries:
            chosen = np.ones(self.size, bool)
            for label, wanted in query["where"].items():
                chosen &= np.isin(labels[label], wanted)
            query["members"] = np.flatnonzero(chosen)

    def beats_ms(self):
        step_ms = self.outline["step_ms"]
        return range(self.outline["warmup_steps"] * step_ms, len(self.values) * step_ms - BEAT_MS, BEAT_MS)

    def too_wide(self, queries, instant_ms):
        first, last = (((instant_ms + side * self.uncertainty_ms / 2 - self.phase_ms)
                        // self.outline["step_ms"]).astype(int) for side in (-1, 1))
        held = [self.values[np.minimum(first + step, last), np.arange(self.size)]
                for step in range((last - first).max() + 1)]
        ends = np.min(held, axis=0), np.max(held, axis=0)

        def misses(query):
            metric = self.metrics.index(query["metric"])
            lo, hi = (float(AGGREGATES[query["agg"]](end[query["members"], metric])) for end in ends)
            return hi - lo > 2 * max(query.get("abs", 0), query.get("rel", 0) * lo)

        return [query for query in queries if misses(query)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--round-trips", type=lambda text: [float(ms) for ms in text.split(",")], metavar="MS,...")
    parser.add_argument("--extra", type=float, default=5, metavar="MS", help="for jitter and drift; default: 5")
    args = parser.parse_args()

    model = Model(args.workload, args.round_trips, args.extra)
    at_beat = at_both = polled = 0
    for beat_ms in model.beats_ms():
        missed = model.too_wide(model.queries, beat_ms)
        at_beat += len(missed)
        at_both += len(model.too_wide(missed, beat_ms + RETRY_MS))
        polled += len({source for query in missed for source in query["members"]})
    beats = len(model.beats_ms())
    answers = beats * len(model.queries)
    streaming = beats * model.size * BEAT_MS / model.outline["step_ms"]
    print(f"bounded at the beat: {1 - at_beat / answers:.2%}")
    print(f"with every miss retried: {1 - at_both / answers:.2%}, for {polled / streaming:.2%} of streaming")


if __name__ == "__main__":
    main()
