"""What an answer says of one value, beside what was true of its members."""

import itertools
import math
from collections import Counter
from dataclasses import dataclass, replace
from functools import cached_property

from .record import Record
from .truth import BEAT_US, CLAIMANT, Truth, aggregate, passes

# How long an agent or a relay that the run cuts off, or pauses, can keep to a lease that has gone.
OLD_LEASE_US = 6_000_000
# A value counts as it is up to at least this many times the larger end of its range.
HEADROOM = 16


def rosters_of(truth, where, data):
    """Without a confirmed catalog, an answer may go by any roster that has been in force."""
    if data.get("reason") == "catalog_unconfirmed":
        return truth.past_members(where, data["timestamp_us"])
    return truth.possible_members(where, data["timestamp_us"])


def selects_site(where: list, site: str) -> bool:
    return all(passes({"site": site}, *matcher) for matcher in where if matcher[0] == "site")


def selects_only(where: list, some: set[str], sites: set[str]) -> bool:
    """Whether the pins of some of these sites allow it a member, and those of no other site."""
    selected = {site for site in sites if selects_site(where, site)}
    return bool(selected) and selected <= some


def is_witnessed(record: Record, answer: dict, fault: dict) -> bool:
    """Whether both relays of every zone that it needs were within reach during a fault."""
    some, sites = set(fault.get("witnessed", ())), record.truth.sites
    return any(selects_only(where, some, sites) for where in record.selectors_of(answer))


def allowed_width(query, interval):
    if not query["relative"]:
        return 2 * query["within"]
    return 2 * query["within"] * max(interval["lo"], -interval["hi"], 0) / 100


@dataclass
class Result:
    """A whole answer, or one of its groups, with the members that it can be about."""

    truth: Truth
    answer: dict
    query: dict
    said: dict
    where: list

    @property
    def at_us(self):
        return self.answer["data"]["timestamp_us"]

    @property
    def evidence(self):
        return {"said": self.said, "query": self.query, "answer": self.answer}

    @property
    def lease_us(self):
        """The longest that anyone can have been keeping to."""
        return self.truth.leases.longest_us(self.at_us - OLD_LEASE_US, self.answer["at_us"])

    @property
    def is_unconfirmed(self):
        return self.answer["data"].get("reason") == "catalog_unconfirmed"

    @cached_property
    def later_applicants(self):
        return self.truth.later_applicants(self.where, self.at_us)

    @cached_property
    def rosters(self):
        possible = rosters_of(self.truth, self.where, self.answer["data"])
        for id in self.later_applicants:
            if id in self.named or not self.names_all:
                possible = possible + [[*members, id] for members in possible]
        # A guest is a member only while it is missing, and has no value.
        fewest = len(self.named & self.guests)
        most = min(len(self.guests), fewest + self.said["missing"] - len(self.named))
        return [ids for ids in possible if fewest <= self.said["members"] - len(ids) <= most]

    @cached_property
    def guests(self):
        guests = self.truth.guests(self.where, 0 if self.is_unconfirmed else self.at_us)
        return guests | self.claimants

    @cached_property
    def claimants(self) -> set[str]:
        return {id + CLAIMANT for id in self.truth.claimants(self.where, self.at_us)}

    @cached_property
    def named(self):
        return set(self.said.get("missing_sources", ()))

    @property
    def names_all(self):
        return len(self.named) == self.said["missing"]

    @property
    def knows_who_reported(self):
        """A member of a ratio that lacks just one of its two values stays in the other sum."""
        is_ratio = "divisor" in self.query
        return self.names_all and not (is_ratio and any(map(self._may_lack_one, self.named)))

    @property
    def reporters(self):
        return ([id for id in members if id not in self.named] for members in self.rosters)

    @property
    def selected_unheard_zones(self) -> list[str]:
        zones = self.answer["data"].get("unheard_zones", ())
        return [zone for zone in zones if selects_site(self.where, zone)]

    @property
    def lacks_a_list(self) -> bool:
        """Whether it blames an unheard zone at a site that it selects."""
        return bool(self.selected_unheard_zones) and self.said.get("reason") == "zone_silent"

    @property
    def is_tolerated(self):
        tolerate, members = self.query.get("tolerate", {}), self.said["members"]
        most = max(tolerate.get("count", 0), tolerate.get("percent", 0) * members / 100)
        if self.lacks_a_list and not any(tolerate.values()):
            return False
        return self.said["missing"] <= most

    def demand(self, members):
        """(a, b) such that a true interval has lo <= a and hi >= b, wherever the missing are."""
        members = [id for id in members if id not in self.later_applicants]
        if not members:
            return 0, 0
        lows, highs = self._demands(members, self.query["metric"])
        if "divisor" not in self.query:
            return aggregate(self.query, lows), aggregate(self.query, highs)
        least, greatest = self._demands(members, self.query["divisor"])
        return aggregate(self.query, lows, greatest), aggregate(self.query, highs, least)

    def holds(self, interval, members):
        low, high = self.demand(members)
        return interval["lo"] <= low and high <= interval["hi"]

    def bears_out_alert(self, members):
        low, high = self.demand(members)
        level = self.query["alert_above"]
        return bool(members) and (low > level if self.said["alert"] == "firing" else high <= level)

    def is_silent(self, id):
        return self.truth.was_silent(id, self.at_us, self.answer["at_us"])

    def lacks(self, id):
        return self.is_silent(id) or self.truth.is_unknown(id, self.query["metric"], self.at_us)

    def may_be_unknown(self, id):
        return any(map(math.isnan, self._held_nearby(id)))

    def may_be_too_large(self, id):
        metric = self.truth.metrics[self.query["metric"]]
        largest = HEADROOM * max(-metric["min"], metric["max"])
        return any(abs(value) > largest for value in self._held_nearby(id, [self.query["metric"]]))

    def _may_lack_one(self, id):
        return not self.is_silent(id) and len(set(map(math.isnan, self._held_nearby(id)))) > 1

    def _held_nearby(self, id, metrics=None):
        """Within a beat of the instant, since an agent may be that unsure of it."""
        metrics = metrics or {self.query["metric"], self.query.get("divisor", self.query["metric"])}
        span_us = self.at_us - BEAT_US, self.at_us + BEAT_US
        return [value for metric in metrics for value in self.truth.held(id, metric, *span_us)]

    def _demands(self, members, metric):
        return zip(*(self._demand_of(id, metric) for id in members))

    def _demand_of(self, id, metric):
        is_named = id in self.named
        if self.is_silent(id) or (is_named and "divisor" not in self.query):
            return self.truth.own_range(id, metric)
        low, high = self.truth.demand(id, metric, self.at_us)
        if is_named or not self.names_all:
            # It may be missing, and is then only assumed to be in its range.
            least, greatest = self.truth.own_range(id, metric)
            return max(low, least), min(high, greatest)
        return low, high


def results(record, *statuses):
    return results_in(record, record.claims, *statuses)


def results_in(record, answers, *statuses):
    for answer in answers:
        if put := record.put_of(answer):
            query = put["query"]
            for said in answer["data"].get("groups", [answer["data"]]):
                group = [[label, "=", value] for label, value in said.get("labels", {}).items()]
                if said["status"] in (statuses or ("bounded", "widened")):
                    result = Result(record.truth, answer, query, said, query["where"] + group)
                    yield _with_claimants_apart(result) if result.claimants else result


def _with_claimants_apart(r: Result) -> Result:
    """A claimant may have a usual server's id. The number of members tells which is missing."""
    named = Counter(r.said.get("missing_sources", ()))
    doubtful = sorted(r.truth.claimants(r.where, r.at_us) & named.keys())
    if r.said["missing"] - named.total() == len(doubtful):
        named.update(doubtful)  # An id is listed once though both are missing.
    for count in range(len(doubtful) + 1):
        for chosen in itertools.combinations(doubtful, count):
            names = [*(named - Counter(chosen)).elements(), *(id + CLAIMANT for id in chosen)]
            apart = replace(r, said=r.said | {"missing_sources": names})
            fits = any(apart.named - apart.guests <= set(members) for members in apart.rosters)
            if fits and len(apart.named) == len(names):
                return apart
    return r
