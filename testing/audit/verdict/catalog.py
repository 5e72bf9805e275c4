"""Promises about writes, reads of the catalog, its quorum and who may use it."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from .reasons import MAX_NAMES
from .record import Record
from .results import is_witnessed
from .truth import BEAT_US, LEASE_US, Truth

# A relay believes neither twin until it has not heard them alternate for two leases.
TWINS_ARE_DOUBTED_US = 2 * LEASE_US + BEAT_US
# A silence that begins meanwhile does not show that one has stopped, so the doubt goes on after it.
DOUBT_IS_RESUMED_US = 4 * LEASE_US + BEAT_US


def revisions_are_current(record):
    for answer in record.claims:
        put, data = record.put_of(answer), answer["data"]
        is_known = put is not None and put["sent_us"] < answer["at_us"]
        if not is_known or data["status"] == "bounded":
            yield is_known and data["timestamp_us"] <= put.get("replaced_us", math.inf), answer


def reads_are_linearizable(record):
    """An id has one writer. So a read must show the last write that was acknowledged before it
    began, or a later one that was sent before it ended; and none older than an earlier read did."""
    reads = defaultdict(list)
    for call in sorted(record.calls, key=lambda call: call["at_us"]):
        for id, shown in _shown_by(call, record.writes).items():
            reads[id].append((call, shown))
    for id, calls in reads.items():
        yield from _linearize(id, record.writes.get(id, []), calls)


def _shown_by(call, ids):
    path = call["path"].split("/")[2:]
    if call["method"] != "GET" or path[:1] != ["queries"]:
        return {}
    if len(path) == 1 and call["status"] == 200:
        return dict.fromkeys(ids) | {q["id"]: _stored(q) for q in call["reply"]["queries"]}
    if len(path) > 1 and call["status"] == 404:
        return {path[1]: None}
    return {path[1]: _stored(call["reply"])} if len(path) == 2 and call["status"] == 200 else {}


def _stored(query):
    """All but its warnings and whether it is pending, which change without a write and have checks
    of their own. Where the API leaves out labels or annotations, the Python client gives empty
    ones."""
    passing = ("warnings", "pending")
    return {name: value for name, value in query.items() if name not in passing and value != {}}


def nothing_stays_pending(record: Record) -> Iterator[tuple[bool, object]]:
    """The last lists come ten beats after the last fault, and after the last acknowledgement."""
    for call in record.calls:
        if (call["actor"], call["path"], call["status"]) == ("operator", "/v1/queries", 200):
            for query in call["reply"]["queries"]:
                yield not query.get("pending"), (query, call["to"])


def _linearize(id, writes, reads):
    states = [None] + [_stored(write["reply"]) if write["query"] else None for write in writes]
    sent_us, acked_us = [w["sent_us"] for w in writes], [w["at_us"] for w in writes]
    ended_us, furthest = [0], [0]
    for call, shown in reads:
        already_read = furthest[bisect_left(ended_us, call["sent_us"]) - 1]
        oldest = max(bisect_left(acked_us, call["sent_us"]), already_read)
        newest = bisect_right(sent_us, call["at_us"])
        found = next((n for n in range(oldest, newest + 1) if states[n] == shown), None)
        yield found is not None, (id, shown, states[oldest], call["to"], call["sent_us"])
        ended_us.append(call["at_us"])
        furthest.append(max(furthest[-1], found or 0))


def writes_survive(record):
    for coordinator in record.end["coordinators"]:
        last = [c for c in record.calls if c["actor"] == "operator" and c["to"] == coordinator][-1]
        shown = _shown_by(last, record.writes)
        for id, writes in record.writes.items():
            wanted = _stored(writes[-1]["reply"]) if writes[-1]["query"] else None
            yield shown.get(id, "no list") == wanted, (coordinator, wanted, shown.get(id))


def warnings_are_true(record):
    """A list warns of just those queries whose selector matches no server at all."""
    for call in record.calls:
        if call["path"] == "/v1/queries" and call["status"] == 200:
            for query in call["reply"]["queries"]:
                is_misspelt = query["id"].startswith("misspelt")
                yield bool(query.get("warnings")) == is_misspelt, query


def revisions_grow(record):
    """A catalog that had lost writes would give out their revisions again."""
    writes = [w for each in record.writes.values() for w in each if "revision" in w["reply"]]
    writes.sort(key=lambda write: write["reply"]["revision"])
    latest_sent_us, last_revision = 0, -1
    for write in writes:
        revision = write["reply"]["revision"]
        yield revision > last_revision and write["at_us"] > latest_sent_us, write
        latest_sent_us, last_revision = max(latest_sent_us, write["sent_us"]), revision


def retries_count_once(record):
    first = {}
    for call in record.calls:
        if call["key"] and call["method"] != "GET" and call["status"] == 200:
            if call["key"] in first:
                yield _stored(call["reply"]) == _stored(first[call["key"]]), call
            first.setdefault(call["key"], call["reply"])


def refusals_change_nothing(record):
    """Each refused write was the only one that was ever sent for its id."""
    shown = {id for call in record.calls for id, query in _shown_by(call, ()).items() if query}
    shown |= {answer["data"]["query"] for answer in record.answers}
    for refusal in record.refusals:
        yield refusal["id"] not in shown, refusal


def refused_puts_change_nothing(record):
    """Nor do deletes. Their ids were written once, beforehand, or never."""
    for refusal in record.refused_writes:
        id = refusal["id"]
        wanted = record.writes[id][0]["reply"]["revision"] if id in record.writes else None
        later = (call for call in record.calls if call["sent_us"] > refusal["at_us"])
        read = (shown[id] for call in later if id in (shown := _shown_by(call, [id])))
        revisions = {query and query["revision"] for query in read}
        answered = {a["data"]["revision"] for a in record.answers if a["data"]["query"] == id}
        yield revisions == {wanted} and answered <= {wanted}, (refusal, [*revisions, *answered])


def full_disks_stop_members(record):
    for member in record.full_disks:
        yield member["status"] not in (None, 0) and "cannot write to" in member["log"], member


def _blackouts(record, coordinator):
    """The faults in which a coordinator could certainly reach neither a quorum that may vote nor
    all its peers. Each names the zones of which it may have reached both relays."""
    return _faults(record, coordinator, "no_agreement", {"unconfirmed"})


def without_quorum(record, coordinator):
    return _faults(record, coordinator, "no_quorum", {"unconfirmed", "no_catalog"})


def _faults(record, coordinator, of_all, of_its_hosts):
    return [
        fault
        for fault in record.faults
        if of_all in fault or (fault.keys() & of_its_hosts and coordinator in fault["hosts"])
    ]


def no_quorum_no_bound(record):
    """Only the witnesses of a query's zones can then confirm it."""
    blackouts = {c: _blackouts(record, c) for c in [None, *record.end["coordinators"]]}
    for answer in record.answers:
        data = answer["data"]
        for fault in blackouts[answer.get("to")]:
            is_during = fault["from_us"] < answer["at_us"] < fault["at_us"]
            if is_during and not is_witnessed(record, answer, fault):
                yield data["status"] != "bounded" or data["timestamp_us"] < fault["from_us"], answer


def no_quorum_no_reply(record):
    """An old key is answered from memory: its write was made when there was a quorum."""
    acknowledged = set()
    for call in record.calls:
        if call["path"].startswith("/v1/queries") and call["key"] not in acknowledged:
            faults = _blackouts if call["method"] == "GET" else without_quorum
            for fault in faults(record, call["to"]):
                if fault["from_us"] < call["sent_us"] and call["at_us"] < fault["at_us"]:
                    is_answer = "/answer" in call["path"] and "query" in call.get("reply", ())
                    if not (is_answer and is_witnessed(record, {"data": call["reply"]}, fault)):
                        yield call["status"] not in (200, 404), call
        if call["key"] and call["status"] == 200:
            acknowledged.add(call["key"])


def trespassers_are_refused(record):
    for call in record.calls:
        if call["actor"].startswith("trespasser") and call["status"]:
            due = 401 if call["actor"].endswith("forged") else 403
            yield call["status"] == due or _came_before_any_was_served(record, call), call


def _came_before_any_was_served(record: Record, call: dict[str, Any]) -> bool:
    """A coordinator that is starting gives everyone a 503, before it looks at a token."""
    kills = (f for f in record.faults if f["name"] == "kill" and call["to"] in f["hosts"])
    deaths_us = [kill["from_us"] for kill in kills if kill["from_us"] < call["at_us"]]
    if call["status"] != 503 or "is starting" not in str(call.get("reply")) or not deaths_us:
        return False
    died_us = max(deaths_us)
    return not any(
        died_us < other["sent_us"] and other["at_us"] < call["sent_us"]
        for other in record.calls
        if other["to"] == call["to"] and other["status"] and other["status"] != 503
    )


def impostors_are_not_heard(record):
    """Twins may be reported only of the server that truly had one or a claimant, and only then."""
    for answer in record.claims:
        data = answer["data"]
        span_us = data["timestamp_us"] - TWINS_ARE_DOUBTED_US, answer["at_us"]
        suspects = _may_be_missing(record, answer) if record.put_of(answer) else ()
        has_twin = any(record.truth.was_twinned(id, *span_us) for id in suspects)
        has_twin |= any(_is_doubted_again(record.truth, id, answer) for id in suspects)
        if put := record.put_of(answer):
            claimants = record.truth.claimants(put["query"]["where"], data["timestamp_us"])
            has_twin |= bool(claimants.intersection(suspects, record.truth.labels))
        yield data.get("reason") != "duplicate_source" or has_twin, answer


def _is_doubted_again(truth: Truth, id: str, answer: dict[str, Any]) -> bool:
    """Whether it has just come back from a silence that began while its twins were doubted."""
    return id in truth.twins and any(
        truth.was_twinned(id, from_us - TWINS_ARE_DOUBTED_US, from_us)
        and until_us <= answer["at_us"]
        and answer["data"]["timestamp_us"] <= until_us + DOUBT_IS_RESUMED_US
        for from_us, until_us in truth.silences[id]
    )


def _may_be_missing(record, answer):
    """Those that it names or, if it has no room to name them all, any of its members."""
    data, where = answer["data"], record.put_of(answer)["query"]["where"]
    named = data.get("missing_sources", ())
    if len(named) == MAX_NAMES < data["missing"]:
        return record.truth.possible_members(where, data["timestamp_us"])[-1]
    return named
