"""Promises about what an answer says.

Here and in the other checks, a check yields (kept, evidence) for each thing that it looks at.
"""

from dataclasses import dataclass

from .truth import BEAT_US, LEASE_US, Truth, aggregate

# The fine print: a silence that outlasts the lease by less than this need not be shown.
LEASE_LENIENCE_US = 100_000
# How long an agent or a relay that the run cuts off, or pauses, can keep to a lease that has gone.
OLD_LEASE_US = 6_000_000


@dataclass
class Estimate:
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
    def rosters(self):
        possible = self.truth.possible_members(self.where, self.at_us)
        return [members for members in possible if len(members) == self.said["members"]]

    @property
    def evidence(self):
        return {"said": self.said, "query": self.query, "answer": self.answer}

    @property
    def lease_us(self):
        """The longest that anyone can have been keeping to."""
        return self.truth.leases.longest_us(self.at_us - OLD_LEASE_US, self.answer["at_us"])

    def demand(self, members):
        """(a, b) such that a true interval has lo <= a and hi >= b, wherever the missing are."""
        lows, highs = self._demands(members, self.query["metric"])
        if "divisor" not in self.query:
            return aggregate(self.query, lows), aggregate(self.query, highs)
        least, greatest = self._demands(members, self.query["divisor"])
        return aggregate(self.query, lows, greatest), aggregate(self.query, highs, least)

    def holds(self, interval, members):
        low, high = self.demand(members)
        return interval["lo"] <= low and high <= interval["hi"]

    def is_silent(self, id):
        return self.truth.was_silent(id, self.at_us, self.answer["at_us"])

    def lacks(self, id):
        return self.is_silent(id) or self.truth.is_unknown(id, self.query["metric"], self.at_us)

    def _demands(self, members, metric):
        whole = self.truth.whole_range(metric)
        # Of a ratio, a member may be named for lacking just one of its two values.
        named = () if "divisor" in self.query else self.said.get("missing_sources", ())

        def demand(id):
            is_missing = id in named or self.is_silent(id)
            return whole if is_missing else self.truth.demand(id, metric, self.at_us)

        return zip(*map(demand, members))


def estimates(record, *statuses):
    for answer in record.claims:
        if put := record.put_of(answer):
            query = put["query"]
            for said in answer["data"].get("groups", [answer["data"]]):
                group = [[label, "=", value] for label, value in said.get("labels", {}).items()]
                if said["status"] in (statuses or ("bounded", "widened")):
                    yield Estimate(record.truth, answer, query, said, query["where"] + group)


def bounded_is_true(record):
    for e in estimates(record, "bounded"):
        yield any(e.holds(e.said, members) for members in e.rosters), e.evidence


def widened_is_true(record):
    for e in estimates(record, "widened"):
        yield any(e.holds(e.said, members) for members in e.rosters), e.evidence


def reported_is_true(record):
    for e in estimates(record, "widened"):
        named = e.said.get("missing_sources", [])
        # A member of a ratio that lacks just one of its two values stays in the other sum.
        is_plain = "divisor" not in e.query or all(map(e.is_silent, named))
        if "reported" in e.said and len(named) == e.said["missing"] and is_plain:
            others = ([id for id in members if id not in named] for members in e.rosters)
            yield any(e.holds(e.said["reported"], members) for members in others), e.evidence


def allowed_width(query, interval):
    least_magnitude = max(interval["lo"], -interval["hi"], 0)
    return 2 * query["within"] * (least_magnitude / 100 if query["relative"] else 1)


def bounded_is_narrow(record):
    for e in estimates(record, "bounded"):
        width = e.said["hi"] - e.said["lo"]
        yield 0 <= width <= allowed_width(e.query, e.said) * (1 + 1e-12), e.evidence


def others_give_a_reason(record):
    for answer in record.answers:
        data = answer["data"]
        if data["status"] != "bounded":
            is_bare = data["status"] == "widened" or "lo" not in data
            yield "reason" in data and is_bare, answer


def members_count_once(record):
    for e in estimates(record):
        named = set(e.said.get("missing_sources", ()))
        yield any(named <= set(members) for members in e.rosters), e.evidence


def groups_are_complete(record):
    for answer in record.claims:
        put, data = record.put_of(answer), answer["data"]
        if put and "by" in put["query"] and ("groups" in data or data["status"] != "unavailable"):
            by, groups = put["query"]["by"], data.get("groups", [])
            rosters = record.truth.possible_members(put["query"]["where"], data["timestamp_us"])
            wanted = [sorted({record.truth.labels[id][by] for id in roster}) for roster in rosters]
            all_bounded = all(group["status"] == "bounded" for group in groups)
            complete = sorted(group["labels"][by] for group in groups) in wanted
            yield complete and all_bounded == (data["status"] == "bounded"), answer


def no_evidence_is_missing(record):
    """A member was silent from the timestamp to the delivery, or its value was unknown."""
    for e in estimates(record):
        if lacking := min((sum(map(e.lacks, members)) for members in e.rosters), default=0):
            yield e.said["status"] != "bounded" and e.said["missing"] >= lacking, e.evidence


def lapsed_leases_show(record):
    """A late report does not make a beat bounded once the lease has run out. Silence from before
    the previous beat is held against that beat, and not against this one too."""
    silences = [(id, *span) for id, spans in record.truth.silences.items() for span in spans]
    for e in estimates(record):
        if e.at_us % BEAT_US == 0:
            longest_us = e.lease_us + LEASE_LENIENCE_US
            lapsed = {
                id
                for id, from_us, until_us in silences
                if from_us < e.at_us and until_us - max(from_us, e.at_us - BEAT_US) > longest_us
            }
            if lapsed and e.rosters and not any(map(lapsed.isdisjoint, e.rosters)):
                yield e.said["status"] != "bounded", e.evidence


def no_lease_hides_a_lapse(record):
    """Wherever the beats fall, a client must not go from a bounded answer before a lapse to a
    bounded one after it, unless the first has expired in between."""
    previous = {}
    for answer in record.answers:
        query = answer["data"]["query"]
        if answer["actor"].startswith("watcher") and query.startswith("each-server"):
            stream = answer["actor"], answer["stream"], query
            before = previous.get(stream, answer)
            previous[stream] = answer
            span_us = before["data"]["timestamp_us"], answer["data"]["timestamp_us"]
            for id in _bounded_servers(before):
                if _lapse_began(record.truth, id, *span_us):
                    expired = answer["at_us"] >= before["data"]["expires_us"]
                    yield expired or id not in _bounded_servers(answer), (id, stream, span_us)


def _bounded_servers(answer):
    groups = answer["data"].get("groups", ())
    return {group["labels"]["id"] for group in groups if group["status"] == "bounded"}


def _lapse_began(truth, id, after_us, before_us):
    return any(
        after_us <= a < before_us and b - a > truth.leases.longest_us(a, b) + LEASE_LENIENCE_US
        for a, b in truth.silences.get(id, ())
    )


def rankings_are_true(record):
    for e in estimates(record):
        if "k" in e.query and e.rosters:
            yield any(_is_ranked_truly(e, members) for members in e.rosters), e.evidence


def _is_ranked_truly(e, members):
    demands = {id: e.truth.demand(id, e.query["metric"], e.at_us) for id in members}
    ranking = e.said.get("ranking", [])
    for ranked in ranking:
        if ranked["source"] not in demands:
            return False
        low, high = demands[ranked["source"]]
        others = [demand for id, demand in demands.items() if id != ranked["source"]]
        if e.query["kind"] == "topk":
            fewest = sum(min(other) > max(low, high) for other in others)
            most = sum(max(other) > min(low, high) for other in others)
        else:
            fewest = sum(max(other) < min(low, high) for other in others)
            most = sum(min(other) < max(low, high) for other in others)
        if not (ranked["lo"] <= low and high <= ranked["hi"]):
            return False
        if ranked["best_rank"] > most + 1 or ranked["worst_rank"] < fewest + 1:
            return False
    return e.said["status"] != "bounded" or len(ranking) == min(e.query["k"], len(members))


def alerts_are_certain(record):
    for e in estimates(record, "bounded", "widened", "unavailable"):
        if e.said.get("alert") in ("firing", "clear"):
            level, demands = e.query["alert_above"], map(e.demand, e.rosters)
            if e.said["alert"] == "firing":
                yield any(low > level for low, _ in demands), e.evidence
            else:
                yield any(high <= level for _, high in demands), e.evidence


def peaks_were_reached(record):
    for e in estimates(record):
        if "peak" in e.said:
            sign = 1 if e.query["kind"] == "max" else -1
            previous_beat_us = e.at_us - BEAT_US - (e.lease_us - LEASE_US)
            peak = (e.query["metric"], sign, e.said["peak"], previous_beat_us, e.answer["at_us"])
            members = {id for roster in e.rosters for id in roster}
            yield any(e.truth.reached(id, *peak) for id in members), e.evidence


def notices_are_true(record):
    """A notice names no revision, so it may be about any that was sent before it came."""
    for notice in record.notices:
        puts = record.writes.get(notice["data"]["query"], [])
        queries = [p["query"] for p in puts if p["query"] and p["sent_us"] < notice["at_us"]]
        yield any(_bears_out(record.truth, query, notice["data"]) for query in queries), notice


def _bears_out(truth, query, said):
    kind, sign, level = ("max", 1, said["lo"]) if "lo" in said else ("min", -1, said["hi"])
    span = said["from_us"], said["until_us"]
    return (
        query["kind"] == kind
        and any(said["source"] in truth.possible_members(query["where"], at)[-1] for at in span)
        and truth.reached(said["source"], query["metric"], sign, level, *span)
    )
