"""Promises about what an answer says.

Here and in the other checks, a check yields (kept, evidence) for each thing that it looks at.
"""

from .record import Record
from .results import Result, allowed_width, results, rosters_of
from .timing import is_whole
from .truth import BEAT_US, LEASE_US

# The fine print: a silence that outlasts the lease by less than this need not be shown.
LEASE_LENIENCE_US = 100_000


def bounded_is_true(record):
    for r in results(record, "bounded"):
        yield any(r.holds(r.said, members) for members in r.rosters), r.evidence


def widened_is_true(record):
    for r in results(record, "widened"):
        yield any(r.holds(r.said, members) for members in r.rosters), r.evidence


def reported_is_true(record):
    for r in results(record, "widened"):
        if "reported" in r.said and r.knows_who_reported:
            yield any(r.holds(r.said["reported"], members) for members in r.reporters), r.evidence


def bounded_is_narrow(record):
    for r in results(record, "bounded"):
        width = r.said["hi"] - r.said["lo"]
        yield 0 <= width <= allowed_width(r.query, r.said) * (1 + 1e-12), r.evidence


def others_give_a_reason(record):
    for answer in record.answers:
        data = answer["data"]
        if data["status"] != "bounded":
            is_bare = data["status"] == "widened" or "lo" not in data
            yield "reason" in data and is_bare, answer


def members_count_once(record):
    for r in results(record):
        yield any(r.named - r.guests <= set(members) for members in r.rosters), r.evidence


def groups_are_complete(record):
    for answer in record.claims:
        put, data = record.put_of(answer), answer["data"]
        if put and "by" in put["query"] and ("groups" in data or data["status"] != "unavailable"):
            by, groups = put["query"]["by"], data.get("groups", [])
            rosters = rosters_of(record.truth, put["query"]["where"], data)
            wanted = [sorted({record.truth.labels[id][by] for id in roster}) for roster in rosters]
            all_bounded = all(group["status"] == "bounded" for group in groups)
            complete = sorted(group["labels"][by] for group in groups) in wanted
            is_whole = all_bounded and not _may_lack_a_group(record, answer, put["query"])
            yield complete and is_whole == (data["status"] == "bounded"), answer


def _may_lack_a_group(record: Record, answer: dict, query: dict) -> bool:
    """Whether it is widened for an unheard zone at a selected site that is no group yet."""
    whole = Result(record.truth, answer, query, answer["data"], query["where"])
    sites = {group["labels"].get("site") for group in whole.said.get("groups", ())}
    has_all = sites.issuperset(whole.selected_unheard_zones)
    return whole.said["status"] == "widened" and whole.lacks_a_list and not has_all


def no_evidence_is_missing(record):
    """A member was silent from the timestamp to the delivery, or its value was unknown."""
    for r in results(record):
        if lacking := min((sum(map(r.lacks, members)) for members in r.rosters), default=0):
            yield r.said["status"] != "bounded" and r.said["missing"] >= lacking, r.evidence


def lapsed_leases_show(record):
    """A late report does not make a beat bounded once the lease has run out. Silence from before
    the previous beat is held against that beat, and not against this one too."""
    silences = [(id, *span) for id, spans in record.truth.silences.items() for span in spans]
    for r in results(record):
        if r.at_us % BEAT_US == 0:
            longest_us = r.lease_us + LEASE_LENIENCE_US
            lapsed = {
                id
                for id, from_us, until_us in silences
                if from_us < r.at_us and until_us - max(from_us, r.at_us - BEAT_US) > longest_us
            }
            if lapsed and r.rosters and not any(map(lapsed.isdisjoint, r.rosters)):
                yield r.said["status"] != "bounded" and not is_whole(r.answer), r.evidence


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
    for r in results(record):
        if "k" in r.query and r.rosters:
            yield any(_is_ranked_truly(r, members) for members in r.rosters), r.evidence


def _is_ranked_truly(r, members):
    demands = {id: r.truth.demand(id, r.query["metric"], r.at_us) for id in members}
    ranking = r.said.get("ranking", [])
    for ranked in ranking:
        if ranked["source"] not in demands:
            return False
        low, high = demands[ranked["source"]]
        others = [demand for id, demand in demands.items() if id != ranked["source"]]
        if r.query["kind"] == "topk":
            fewest = sum(min(other) > max(low, high) for other in others)
            most = sum(max(other) > min(low, high) for other in others)
        else:
            fewest = sum(max(other) < min(low, high) for other in others)
            most = sum(min(other) < max(low, high) for other in others)
        if not (ranked["lo"] <= low and high <= ranked["hi"]):
            return False
        if ranked["best_rank"] > most + 1 or ranked["worst_rank"] < fewest + 1:
            return False
    return r.said["status"] != "bounded" or len(ranking) == min(r.query["k"], len(members))


def alerts_are_certain(record):
    """Over all the members, unless it says that it is over those that reported."""
    for r in results(record, "bounded", "widened", "unavailable"):
        if r.said.get("alert") in ("firing", "clear") and r.said.get("alert_on") != "reported":
            yield any(map(r.bears_out_alert, r.rosters)), r.evidence


def peaks_were_reached(record):
    for r in results(record):
        if "peak" in r.said:
            sign = 1 if r.query["kind"] == "max" else -1
            previous_beat_us = r.at_us - BEAT_US - (r.lease_us - LEASE_US)
            peak = (r.query["metric"], sign, r.said["peak"], previous_beat_us, r.answer["at_us"])
            members = {id for roster in r.rosters for id in roster}
            yield any(r.truth.reached(id, *peak) for id in members), r.evidence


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
