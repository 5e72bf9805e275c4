"""What was true, from the fleets' own logs.

A call to an agent takes effect at some moment between the two times that were logged around it.
For an instant between them, an answer may be true to either side.
"""

import itertools
import math
import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from functools import cache

# The furthest ahead that a change of the roster is put: a second, and then the next beat.
ROSTER_NOTICE_US = 2_800_000
BEAT_US = 1_800_000
# An application is dated by the earliest that the time can be, with a clock error of 1 ms.
DATING_ERROR_US = 2_000
LEASE_US = 2_000_000
# docs/membership.md: a standby seeks a silent server for this long before it is retired.
SOUGHT_US = 6_000_000
TWIN = "+twin"
CLAIMANT = "+claimant"
# docs/guarantees.md: a relay's clock can lag unseen by its round trip to a far coordinator.
UNSEEN_LAG_US = {"near": 0, "far": 80_000, "lossy": 300_000}


class Series:
    """All the values of one gauge. Unknown is NaN."""

    def __init__(self):
        self.before_us, self.after_us, self.values = [0], [0], [math.nan]

    def add(self, before_us, after_us, value):
        self.before_us.append(before_us)
        self.after_us.append(after_us)
        self.values.append(value)

    def held(self, from_us, until_us):
        first = bisect_left(self.after_us, from_us) - 1
        return self.values[first : bisect_right(self.before_us, until_us)]


class Leases:
    """The lease setting. While a change was under way, either value may have been in force."""

    def __init__(self, settings):
        self._spans = [[0, math.inf, LEASE_US]]
        for change in sorted(settings, key=lambda change: change["sent_us"]):
            self._spans[-1][1] = change["at_us"]
            self._spans.append([change["sent_us"], math.inf, change["lease_ms"] * 1000])

    def possible_us(self, from_us, until_us):
        return [lease_us for a, b, lease_us in self._spans if a <= until_us and from_us <= b]

    def longest_us(self, from_us, until_us):
        return max(self.possible_us(from_us, until_us))


class Window:
    """Its sources go out together, between from_us and settled_us, and are back at until_us."""

    def __init__(self, note):
        reply = note["window"]
        self.sources = frozenset(reply["sources"])
        self.from_us, self.until_us = reply["effective_us"], reply["until_us"]
        self.settled_us = max(self.from_us, note["at_us"])


class Truth:
    def __init__(self, folder, begin, notes):
        self.labels = {id: {**labels, "id": id} for id, labels in begin["labels"].items()}
        self.sites = {labels["site"] for labels in self.labels.values()}
        self.metrics, self._limits = begin["metrics"], begin["limits"]
        self.windows = [Window(note) for note in notes["maintenance"]]
        self.leases = Leases(notes["settings"])
        self.unseen_lag_us = UNSEEN_LAG_US[begin["links"]]
        self._slow_relays = notes["slow relays"]
        self._guests = {
            id: {**note["labels"], "id": id} for note in notes["has inputs"] for id in note["ids"]
        }
        self._guests_left_us = {id: n["by_us"] for n in notes["guests retired"] for id in n["ids"]}
        self._claimants = notes["claimant"]
        self.twins = {}
        self.series = defaultdict(Series)
        self.silences = defaultdict(list)
        # The earliest and the latest instant at which each server can have joined, and left.
        self._joined = {id: [0, 0] for id in begin["founders"]}
        self.expected = {entry["id"] for entry in notes["expected"]}
        self._enrolled_us: dict[str, int] = {}
        for entry in notes["expected"]:
            self._joined[entry["id"]] = [entry["sent_us"], entry["at_us"] + ROSTER_NOTICE_US]
        self._left = {r["id"]: [r["effective_us"], _settled_us(r)] for r in notes["retired"]}
        self._left |= {death["id"]: _retired_between(death) for death in notes["abandoned"]}
        for path in folder.glob("*.values"):
            for line in path.read_text().splitlines():
                self._take(*line.split())
        self._starts = [(id, span[0]) for id, span in self._joined.items() if span[0]]
        for fault in notes["fault"]:
            for id, labels in self.labels.items():
                if labels["site"] == fault.get("silent_zone"):
                    self.silences[id].append([fault["from_us"], fault["at_us"]])

    def _take(self, id, what, before_us, after_us, value):
        before_us, after_us = int(before_us), int(after_us)
        if what in self.metrics:
            self.series[id, what].add(before_us, after_us, float(value))
        elif what in ("cut", "stop"):
            self.silences[id].append([after_us, math.inf])
        elif what == "twin":
            self.twins[id] = [before_us, math.inf]
        elif what == "untwin":
            self.twins[id][1] = after_us
        elif what == "leave":
            self._left[id] = [before_us, math.inf]
        elif what == "unenrolled" and self._left.get(id, [0, 0])[1] == math.inf:
            self._left[id][1] = after_us + ROSTER_NOTICE_US
        elif what == "enrolled" and self._joined[id][1] == math.inf:
            self._joined[id][1] = after_us + ROSTER_NOTICE_US
        elif what == "start" and not self.silences.get(id):
            self._joined.setdefault(id, [before_us, math.inf])
        elif what in ("start", "mend"):
            self.silences[id][-1][1] = before_us
        if what == "enrolled":
            self._enrolled_us.setdefault(id, after_us + ROSTER_NOTICE_US)
        if what == "stop":
            for metric in self.metrics:
                self.series[id, metric].add(before_us, after_us, math.nan)

    def may_be_pending(self, id, at_us):
        """Whether it can have applied by an instant, and not have counted yet."""
        started_us, counted_us = self._joined.get(id, [math.inf] * 2)
        return started_us <= at_us + DATING_ERROR_US and at_us < counted_us

    def may_be_only_expected(self, id: str, at_us: int) -> bool:
        """Whether the inventory alone can have spoken for it by an instant."""
        return id in self.expected and at_us < self._enrolled_us.get(id, math.inf)

    def later_applicants(self, where, at_us):
        """Those that started so soon after an instant that a coordinator's clock cannot tell."""
        matching = self._matching(tuple(map(tuple, where)))
        by_us = at_us + DATING_ERROR_US
        return [id for id, us in self._starts if at_us < us <= by_us and id in matching]

    def possible_members(self, where, at_us):
        """Each set that the members can have been: one, unless some were joining or leaving."""
        return self._possible_members(tuple(map(tuple, where)), at_us)

    @cache
    def _possible_members(self, where, at_us):
        sure, doubtful = [], []
        for id in self._matching(where):
            joined = self._joined.get(id, [math.inf] * 2)
            left = self._left.get(id, [math.inf] * 2)
            if joined[1] <= at_us < left[0]:
                sure.append(id)
            elif joined[0] <= at_us < left[1]:
                doubtful.append(id)
        sizes = range(len(doubtful) + 1)
        rosters = [sure + list(some) for n in sizes for some in itertools.combinations(doubtful, n)]
        for window in self.windows:
            if window.from_us <= at_us < window.until_us:
                without = [[id for id in roster if id not in window.sources] for roster in rosters]
                rosters = without if window.settled_us <= at_us else without + rosters
        return rosters

    def past_members(self, where, until_us):
        """Each set that the members can have been at any time until then."""
        spans = [*self._joined.values(), *self._left.values()]
        spans += [(window.from_us, window.until_us) for window in self.windows]
        changes_us = {at_us for span in spans for at_us in span if at_us <= until_us}
        instants_us = sorted({*changes_us, until_us}, reverse=True)
        return [roster for at_us in instants_us for roster in self.possible_members(where, at_us)]

    def guests(self, where, at_us):
        """The servers that lack the gauges but have inputs, and that no label rules out."""
        matching = self._matching_guests(tuple(map(tuple, where)))
        return {id for id in matching if at_us < self._guests_left_us.get(id, math.inf)}

    def claimants(self, where: list[list[str]], at_us: int) -> set[str]:
        """Returns the ids of the selected runs that a relay may list beside the usual servers.
        One leaves the list after two leases of silence, or when its retirement counts."""
        return {
            claimant["id"]
            for claimant in self._claimants
            if claimant["began_us"] <= at_us < claimant["at_us"] + 2 * LEASE_US + BEAT_US
            and all(passes(claimant["labels"], *test) for test in where)
        }

    @cache
    def _matching_guests(self, where):
        return [
            id
            for id, labels in self._guests.items()
            if all(passes(labels, *m) for m in where if m[0] in labels)
        ]

    @cache
    def _matching(self, where):
        return [id for id, labels in self.labels.items() if all(passes(labels, *m) for m in where)]

    @cache
    def demand(self, id, metric, at_us):
        """(a, b) such that any true interval for this value has lo <= a and hi >= b."""
        least, greatest = self.own_range(id, metric)
        held = self.held(id, metric, at_us, at_us + self._unseen_lag_us(id, at_us))
        lows = [least if math.isnan(value) else value for value in held]
        highs = [greatest if math.isnan(value) else value for value in held]
        return max(lows), min(highs)

    def _unseen_lag_us(self, id, at_us):
        """None, but while the clocks of its zone's relays are slow and for three beats more."""
        for spell in self._slow_relays:
            if spell["from_us"] < at_us < spell["at_us"] + 3 * BEAT_US:
                if self.labels[id]["site"] == spell["zone"]:
                    return self.unseen_lag_us
        return 0

    def held(self, id, metric, from_us, until_us):
        """While it has a twin, an answer may be true to either."""
        runs = [id, id + TWIN] if self.was_twinned(id, from_us, until_us) else [id]
        return [value for run in runs for value in self.series[run, metric].held(from_us, until_us)]

    def was_twinned(self, id, from_us, until_us):
        return id in self.twins and self.twins[id][0] <= until_us and from_us <= self.twins[id][1]

    def own_range(self, id, metric):
        """What is assumed of it while it is missing."""
        declared = self.metrics[metric]
        return declared["min"], self._limits.get(id, {}).get(metric, declared["max"])

    @cache
    def first_outside_us(self, id, metric):
        """When it first had a value outside its own range, if ever."""
        least, greatest = self.own_range(id, metric)
        series = self.series[id, metric]
        timed = zip(series.before_us, series.values)
        return next((at for at, value in timed if value < least or value > greatest), math.inf)

    @cache
    def is_unknown(self, id, metric, at_us):
        return all(map(math.isnan, self.held(id, metric, at_us, at_us)))

    def was_silent(self, id, from_us, until_us):
        return any(a < from_us and until_us < b for a, b in self.silences.get(id, ()))

    def reached(self, id, metric, sign, level, from_us, until_us):
        held = self.held(id, metric, from_us, until_us)
        return any(sign * value >= sign * level for value in held)


def passes(labels, label, test, value):
    held = labels.get(label, "")
    alike = re.fullmatch(value, held) if "~" in test else value == held
    return bool(alike) != test.startswith("!")


def _settled_us(retirement):
    """The fine print: until a slow retirement is committed, answers may keep the old roster."""
    return max(retirement["effective_us"], retirement["at_us"])


def _retired_between(death):
    """It last spoke at the beat before it died. Silence is seen, and is timed, only at beats."""
    spoke_us, after_us = death["at_us"] - death["at_us"] % BEAT_US, death["retire_after_us"]
    earliest_us = spoke_us + max(after_us, BEAT_US + SOUGHT_US)
    return [earliest_us, spoke_us + max(after_us, SOUGHT_US) + 2 * BEAT_US + ROSTER_NOTICE_US]


def aggregate(query, values, divisors=()):
    kind, ordered = query["kind"], sorted(values)
    if kind in ("sum", "avg", "ratio"):
        return sum(values) / {"sum": 1, "avg": len(values), "ratio": sum(divisors)}[kind]
    if kind == "count":
        return sum(value > query["above"] for value in values)
    if kind == "quantile":
        return ordered[max(1, -(-query["percent"] * len(values) // 100)) - 1]
    k = min(query.get("k", 1), len(values))
    return ordered[-k] if kind in ("max", "topk") else ordered[k - 1]
