"""For each check, a change to the record that it must notice.

A forgery takes a shallow copy of the record, and replaces lists instead of changing them.
"""

import math

from .speed import targets
from .truth import BEAT_US


def first(items, test):
    return next(item for item in items if test(item))


def saying(answer, **changes):
    return {**answer, "data": {**answer["data"], **changes}}


def claim(test, change):
    """Leaves one answer that passes the test, with some of its fields changed."""

    def forge(record):
        answer = first(record.claims, lambda a: "groups" not in a["data"] and test(a["data"]))
        record.claims = record.answers = [saying(answer, **change(answer["data"]))]

    return forge


def with_status(status):
    return lambda data: data["status"] == status and "lo" in data


def beside(interval):
    return {"lo": interval["hi"] + 0.1, "hi": interval["hi"] + 0.2}


def silence_clears_alerts(record):
    record.answers = [
        saying(answer, alert="clear") if answer["data"].get("alert") == "unknown" else answer
        for answer in record.answers
    ]


def old_query_warms_up(record):
    """As after a change of the lease that has emptied a beat."""
    answer = first(reversed(record.claims), lambda a: a["data"]["query"] == "roomy-sum")
    record.claims = [saying(answer, status="widened", reason="warming_up", missing=75)]


def heard_zone_blamed(record):
    def is_of_all(answer):
        return answer["data"]["query"] == "roomy-sum" and answer["data"]["status"] == "bounded"

    answer = first((a for a in record.answers if a["actor"].startswith("watcher")), is_of_all)
    blaming = saying(answer, status="widened", reason="zone_silent", unheard_zones=["z1"])
    record.answers = [answer, {**blaming, "at_us": answer["at_us"] + 200_000}]


def peak_overstated(record):
    def is_of_max(answer):
        return "peak" in answer["data"] and record.put_of(answer)["query"]["kind"] == "max"

    answer = first(record.claims, is_of_max)
    record.claims = [saying(answer, peak=abs(answer["data"]["peak"]) * 2 + 100)]


reported_beside = claim(
    lambda data: "reported" in data and data["query"] == "roomy-sum" and 0 < data["missing"] < 100,
    lambda data: {"reported": beside(data["reported"])},
)
misranked = claim(
    lambda data: "ranking" in data,
    lambda data: {"ranking": [{**r, "best_rank": 50, "worst_rank": 50} for r in data["ranking"]]},
)
false_alarm = claim(
    lambda data: data.get("alert") == "clear" and data.get("alert_on") == "all",
    lambda _: {"alert": "firing"},
)
false_alarm_over_reported = claim(
    lambda data: data.get("alert") == "clear" and data.get("alert_on") == "reported",
    lambda _: {"alert": "firing"},
)
usable_beyond_tolerance = claim(
    lambda data: data["query"] == "roomy-sum" and data["missing"] > 3 and "reported" in data,
    lambda _: {"act_on": "reported"},
)
unconfirmed_but_closed = claim(
    lambda data: data.get("reason") == "catalog_unconfirmed" and "reported" in data,
    lambda data: data["reported"],
)
too_wide = claim(with_status("bounded"), lambda d: {"hi": d["lo"] + 1.01 * d["allowed_width"]})
too_lasting = claim(
    lambda data: with_status("bounded")(data) and data["timestamp_us"] % BEAT_US != 0,
    lambda data: {"expires_us": data["expires_us"] + 1},
)


def every_answer_says(**changes):
    def forge(record):
        record.claims = [saying(answer, **changes) for answer in record.claims]
        record.answers = [saying(answer, **changes) for answer in record.answers]

    return forge


everything_bounded = every_answer_says(status="bounded")


def nothing_bounded(record):
    record.answers = [a for a in record.answers if a["data"]["status"] != "bounded"]


def group_left_out(record):
    answer = first(record.claims, lambda answer: len(answer["data"].get("groups", ())) > 1)
    record.claims = [saying(answer, groups=answer["data"]["groups"][1:])]


def notice_overstated(record):
    notice = first(record.notices, lambda notice: "lo" in notice["data"])
    record.notices = [saying(notice, lo=notice["data"]["lo"] + 1)]


def step_back(actor):
    def forge(record):
        answer = first(record.answers, lambda a: a["actor"] == actor and "stream" in a)
        record.answers = [answer, saying(answer, timestamp_us=answer["data"]["timestamp_us"] - 1)]

    return forge


def withdrawals_lost(record):
    record.answers = [a for a in record.answers if a["data"].get("reason") != "expired"]


def stale_for_fresh(record):
    answer = first(record.answers, lambda answer: answer.get("fresh"))
    record.answers = [saying(answer, timestamp_us=answer["sent_us"] - 2_000)]


def replaced_revision(record):
    answer = first(record.claims, lambda a: "replaced_us" in record.put_of(a))
    late_us = record.put_of(answer)["replaced_us"] + 1
    record.claims = [saying(answer, status="bounded", timestamp_us=late_us)]


def write_lost(record):
    """The last lists lack the write that the old disk did not have, or else the first of all."""
    lost = "only-on-one-disk-old"
    lost = lost if lost in record.writes else first(record.writes, bool)

    def without(call):
        listed = call.get("reply", {}).get("queries", [])
        kept = [q for q in listed if q["id"] != lost]
        return {**call, "reply": {"queries": kept}}

    lists = [c for c in record.calls if c["actor"] == "operator" and c["path"] == "/v1/queries"]
    record.calls = [without(call) for call in lists]


def always_pending(record):
    lists = (c for c in record.calls if c["actor"] == "operator" and c["path"] == "/v1/queries")
    call = first(lists, lambda call: call["status"] == 200)
    queries = [{**query, "pending": True} for query in call["reply"]["queries"]]
    record.calls = [{**call, "reply": {"queries": queries}}]


def revision_reused(record):
    record.writes = dict.fromkeys("ab", first(record.writes.values(), bool))


def retry_made_again(record):
    call = first(record.calls, lambda call: call["method"] == "PUT" and call["status"] == 200)
    record.calls = [call, {**call, "reply": {**call["reply"], "revision": -1}}]


def every_call_succeeds(record):
    record.calls = [{**call, "status": 200} for call in record.calls]


def refused_write_made(record):
    """Only the drill's restore could have been made, so without it the check has shown nothing."""
    ghost = first(record.refusals, lambda refusal: refusal["actor"] == "RefusedRestore")["id"]
    record.answers = [saying(record.answers[0], query=ghost)]


def refused_put_made(record):
    """Only a put that was refused as unavailable could have been made."""
    puts = (write for write in record.refused_writes if write["method"] == "PUT")
    put = first(puts, lambda write: write["code"] == "unavailable")
    record.refused_writes = [put]
    record.answers = [saying(record.answers[0], query=put["id"], revision=-1)]


def full_disk_ignored(record):
    record.full_disks = [{**member, "status": None} for member in record.full_disks]


def every_server_bounded(record):
    """Whatever became of them, their groups are those of the first bounded answer, and no answer
    has expired by the time that the next comes."""
    answers = [a for a in record.answers if a["data"]["query"].startswith("each-server")]
    groups = first(answers, lambda answer: answer["data"]["status"] == "bounded")["data"]["groups"]
    record.answers = [saying(a, groups=groups, expires_us=math.inf) for a in answers]


def one_agent_in_doubt(record):
    """By 10 ms either way of the 1 ms that a reading covers, which is well inside the clearance
    that the other values keep."""
    labels = {"id": record.truth.possible_members([], record.end["at_us"])[0][0]}

    def doubting(answer):
        groups = answer["data"].get("groups", ())
        forged = [{**g, "lo": -11, "hi": 10} if g["labels"] == labels else g for g in groups]
        return saying(answer, groups=forged)

    record.claims = list(map(doubting, record.claims))


def delivered_late(target):
    def forge(record):
        delay_us = getattr(targets(record), target)
        record.answers = [{**a, "at_us": a["at_us"] + delay_us} for a in record.answers]

    return forge


def stranded_zone_stays_dark(record):
    fault = first(record.faults, lambda fault: "stranded" in fault)
    span_us = range(fault["from_us"], fault["at_us"])
    record.answers = [a for a in record.answers if a["at_us"] not in span_us]


def zones_given_back(record):
    before = first(record.placements, lambda placement: placement["actor"] == "Failovers")
    record.placements = [before, before]


def another_zone_gained(record):
    """The stranded zone's old owner has every zone but that one."""
    before = first(record.placements, lambda placement: placement["actor"] == "Failovers")
    stranded = first(record.faults, lambda fault: "stranded" in fault)["stranded"]
    owners = dict.fromkeys(before["owners"].keys() - {stranded}, before["owners"][stranded])
    record.placements = [before, {**before, "owners": owners}]


def zone_left_to_the_stranded_owner(record):
    before = first(record.placements, lambda placement: placement["actor"] == "Failovers")
    old_owner = before["owners"][first(record.faults, lambda f: "stranded" in f)["stranded"]]
    owners = dict.fromkeys(before["owners"], old_owner)
    record.heirs = [{**seen, "owners": owners} for seen in record.heirs]


def zone_given_to_the_unreachable(record):
    record.successors = [{**p, "owners": {"z1": p["unreachable"]}} for p in record.successors]


def silences_left_to_expire(record):
    """Raw watchers are told of nothing until 1.25 s after its beat, where 1.1 s is promised."""

    def delayed(answer):
        if not answer["actor"].startswith("watcher") or answer["data"]["status"] == "bounded":
            return answer
        late_us = answer["data"].get("timestamp_us", 0) + 1_250_000
        return {**answer, "at_us": max(answer["at_us"], late_us)}

    record.answers = list(map(delayed, record.answers))


def live_server_retired(record):
    record.rosters = [{**roster, "sources": roster["sources"][1:]} for roster in record.rosters]


def partition_retired(record):
    record.limited_rosters = [{**r, "sources": r["sources"][4:]} for r in record.limited_rosters]


def outlier_thrown_away(record):
    """As if it were somewhere in its range."""
    answers = [a for a in record.claims if a["data"]["query"] == "overload" and "lo" in a["data"]]
    record.claims = [saying(answer, lo=50, hi=10_000) for answer in answers]


def outlier_forgotten(record):
    record.claims = [
        saying(a, hi=1e12) if a["data"].get("hi") == math.inf else a for a in record.claims
    ]


def limit_ignored(record):
    """By the 1,000 between a server's own limit and the metric's maximum."""
    answers = [a for a in record.claims if a["data"]["query"] == "roomy-sum" and "hi" in a["data"]]
    record.claims = [saying(answer, hi=answer["data"]["hi"] + 1_000) for answer in answers]


def every_answer_lacks(field):
    def forge(record):
        def without(answer):
            return {**answer, "data": {k: v for k, v in answer["data"].items() if k != field}}

        record.claims = list(map(without, record.claims))
        record.answers = list(map(without, record.answers))

    return forge


def list_of_missing_cut_short(record):
    lists = [c for c in record.calls if c["path"].endswith("/missing") and c["status"] == 200]
    record.calls = [
        {**c, "reply": {**c["reply"], "sources": c["reply"]["sources"][:100]}} for c in lists
    ]


def warnings_left_out(record):
    call = first(record.calls, lambda c: c["path"] == "/v1/queries" and c["status"] == 200)
    queries = [{**query, "warnings": []} for query in call["reply"]["queries"]]
    record.calls = [{**call, "reply": {"queries": queries}}]


def no_pause_for_a_new_lease(record):
    """Each answer is delivered a beat sooner."""
    record.answers = [{**answer, "at_us": answer["at_us"] - BEAT_US} for answer in record.answers]


def estimate_of_an_old_answer(record):
    estimate = first(record.estimates, lambda estimate: estimate["actor"].startswith("watcher"))
    record.estimates = [saying(estimate, answer_us=estimate["data"]["answer_us"] - BEAT_US)]


def maintenance_overstays(record):
    """Its servers are still left out at the stated end."""
    ends = {window.until_us: len(window.sources) for window in record.truth.windows}
    record.claims = [
        saying(answer, excluded=ends[answer["data"]["timestamp_us"]])
        for answer in record.claims
        if answer["data"]["timestamp_us"] in ends
    ]
