"""Promises about answers while members are missing or out of range, or there is no quorum."""

import math
from collections import defaultdict

from .catalog import without_quorum
from .record import Record
from .results import Result, allowed_width, is_witnessed, results, results_in
from .timing import ALONE_US, RECOVERY_US
from .truth import BEAT_US, CLAIMANT, aggregate

ANY_STATUS = ("bounded", "widened", "unavailable")
# A width this near to the bound, as a share of it, may be judged either way in floating point.
ROUNDING = 1e-9
# The share of a sum's allowed width that counts as leaving room for the members that reported.
ROOM = 1 / 3


def _during(record, fault):
    for r in results(record):
        if fault["from_us"] < r.at_us and r.answer["at_us"] < fault["at_us"]:
            yield r


def outliers_count_as_they_are(record):
    """While every server is heard, an interval holds the true value with no assumption at all."""
    for fault in record.faults_with("heard"):
        for r in _during(record, fault):
            has_outlier = any(id in members for id in fault["hosts"] for members in r.rosters)
            if has_outlier and "divisor" not in r.query:
                yield any(_holds_as_heard(r, members) for members in r.rosters), r.evidence


def _holds_as_heard(r, members):
    lows, highs = zip(*(r.truth.demand(id, r.query["metric"], r.at_us) for id in members))
    return r.said["lo"] <= aggregate(r.query, lows) and aggregate(r.query, highs) <= r.said["hi"]


def silent_outliers_stay_open(record):
    """On the side where each was last heard, at every coordinator and through a failover."""
    for fault in record.faults_with("last_heard"):
        for r in _during(record, fault):
            if r.query["metric"] == "load" and r.query["kind"] in ("sum", "avg"):
                for id, load in fault["last_heard"].items():
                    if any(id in members for members in r.rosters):
                        is_high = load > r.truth.own_range(id, "load")[1]
                        yield math.isinf(r.said["hi" if is_high else "lo"]), r.evidence


def the_missing_cost_their_own_range(record):
    """And no more: a sum exceeds `reported` by just their ranges. `widened_is_true` has no less.
    Only an unheard zone, which may have new servers, opens it, and one with members must."""
    for r in results(record, "widened"):
        metric = r.query["metric"]
        is_plain = r.query["kind"] == "sum" and r.named and r.names_all and not r.is_unconfirmed
        if is_plain and "reported" in r.said and math.isfinite(_width(r.said["reported"])):
            if all(r.truth.first_outside_us(id, metric) > r.answer["at_us"] for id in r.named):
                rounding = len(r.named) * r.truth.metrics[metric]["resolution"]
                extra = _width(r.said) - _width(r.said["reported"])
                is_narrow = extra <= _width_of_the_missing(r) + rounding
                if _misses_an_unheard_zone(r):
                    yield _allows_for_new_servers(record, r), r.evidence
                else:
                    holds = is_narrow or _is_opened_by_a_late_zone(r)
                    yield holds or _misses_a_forgotten_zone(record, r), r.evidence


def _is_opened_by_a_late_zone(r: Result) -> bool:
    """A late zone in which it has no member opens both ends, and never just one."""
    return bool(r.selected_unheard_zones) and (r.said["lo"], r.said["hi"]) == (-math.inf, math.inf)


def _misses_an_unheard_zone(r: Result) -> bool:
    """A sum that selects its servers by their ids can gain none."""
    sites = {r.truth.labels[id]["site"] for id in r.named & r.truth.labels.keys()}
    is_of_ids = any(matcher[0] in ("id", "instance") for matcher in r.where)
    return not is_of_ids and not sites.isdisjoint(r.selected_unheard_zones)


def _allows_for_new_servers(record: Record, r: Result) -> bool:
    """Its upper end is open. The lower one stays, unless a server may be below zero."""
    may_fall = r.truth.metrics[r.query["metric"]]["min"] < 0 or math.isinf(_width_of_the_missing(r))
    keeps_lower_end = r.said["lo"] >= r.said["reported"]["lo"] - 1e-9 * abs(r.said["lo"])
    return r.said["hi"] == math.inf and (
        (math.isfinite(r.said["lo"]) and keeps_lower_end)
        or may_fall
        or _misses_a_forgotten_zone(record, r)
    )


def _misses_a_forgotten_zone(record: Record, r: Result) -> bool:
    """No range is assumed in a zone that nothing has counted since all coordinators were dead."""
    deaths_us = [
        fault["from_us"]
        for fault in record.faults
        if fault["name"] == "kill" and fault["from_us"] < r.at_us
        if set(record.end["coordinators"]) <= set(fault["hosts"])
    ]
    if not deaths_us:
        return False
    counted = {
        record.truth.labels[id]["site"]
        for other in results(record, "bounded")
        if max(deaths_us) < other.at_us < r.at_us - BEAT_US
        for members in other.rosters
        for id in members
    }
    forgotten = set(r.answer["data"].get("unheard_zones", ())) - counted
    sites = {record.truth.labels[id]["site"] for id in r.named & record.truth.labels.keys()}
    return math.isinf(_width(r.said)) and not forgotten.isdisjoint(sites)


def _width(interval):
    return interval["hi"] - interval["lo"]


def _width_of_the_missing(r):
    return sum(_own_width(r, id) for id in r.named)


def _own_width(r, id):
    """No range is assumed of an applicant, and an expected server may have many series."""
    if r.truth.may_be_pending(id, r.at_us) or r.truth.may_be_only_expected(id, r.at_us):
        return math.inf
    if id in r.claimants:
        # A claimant that has no key has no known limit, and may lack the gauge.
        declared = r.truth.metrics[r.query["metric"]]
        return declared["max"] - min(declared["min"], 0)
    least, greatest = r.truth.own_range(id, r.query["metric"])
    if id + CLAIMANT in r.claimants:
        # The claimant may be this server without its key, so the two are one missing member.
        greatest = r.truth.metrics[r.query["metric"]]["max"]
    return greatest - least


def all_the_missing_are_listed(record):
    """Each with its own range, unless it has been outside, when there are too many to name."""
    for call in record.calls:
        if call["path"].endswith("/missing"):
            fault = next(fault for fault in record.faults if fault["name"] == "partition")
            listed = {each["id"]: each for each in call.get("reply", {}).get("sources", ())}
            yield listed.keys() == set(fault["hosts"]), call
            for id, each in listed.items():
                yield (each["lo"], each["hi"]) == record.truth.own_range(id, "load"), each


def _meets_bound(r, interval):
    """The set of verdicts that the interval allows, with its ranking's members."""
    if interval is None or "lo" not in interval:
        return {False}
    parts = [interval, *r.said.get("ranking", ())]

    def meets(share):
        widths = ((_width(part), allowed_width(r.query, part)) for part in parts)
        return all(math.isfinite(width) and width <= most * share for width, most in widths)

    return {meets(1 - ROUNDING), meets(1 + ROUNDING)}


def within_bound_is_exact(record):
    for r in results(record, *ANY_STATUS):
        yield r.said.get("within_bound", False) in _meets_bound(r, r.said), r.evidence


def act_on_is_exact(record):
    for r in results(record, *ANY_STATUS):
        yield r.said.get("act_on") in _may_act_on(r), r.evidence


def _may_act_on(r):
    if r.is_unconfirmed or not r.is_tolerated:
        return {None}
    reported = {"reported" if met else None for met in _meets_bound(r, r.said.get("reported"))}
    return {basis for met in _meets_bound(r, r.said) for basis in ({"all"} if met else reported)}


def tolerated_losses_stay_usable(record):
    """With two servers dead, a query that tolerates them is usable, and a sum that they leave room
    in is within its bound. A value can jump at one beat's instant, so only two running count."""
    for fault in (fault for fault in record.faults if fault["name"] == "dead"):
        kept_us, expected = defaultdict(set), set()
        answers = record.answers_during(fault["from_us"], fault["at_us"])
        for r in results_in(record, answers, *ANY_STATUS):
            id = r.answer["data"]["query"]
            if id in record.end["steady"] and r.named and r.is_tolerated:
                value = id, tuple(r.said.get("labels", {}).values())
                expected.add(value)
                if r.said.get("act_on") in (["all"] if _leaves_room(r) else ["all", "reported"]):
                    kept_us[r.answer["actor"], value].add(r.at_us)
        for first_us in _beats_of(fault)[:-1]:
            for key in ((watcher, value) for watcher in record.watchers() for value in expected):
                is_kept = any(first_us <= at_us < first_us + 2 * BEAT_US for at_us in kept_us[key])
                yield is_kept, (key, first_us)


def _leaves_room(r):
    is_sum = r.query["kind"] == "sum" and "lo" in r.said
    return is_sum and _width_of_the_missing(r) <= (1 - ROOM) * allowed_width(r.query, r.said)


def _beats_of(fault):
    """Those whose answers are due while it lasts."""
    first_us = fault["from_us"] - fault["from_us"] % BEAT_US + BEAT_US
    return range(first_us, fault["at_us"] - 1_200_000, BEAT_US)


def alerts_over_reported_are_true(record):
    for r in results(record, *ANY_STATUS):
        if r.said.get("alert_on") == "reported":
            is_allowed = r.is_tolerated and r.names_all and not r.is_unconfirmed
            yield is_allowed and any(map(r.bears_out_alert, r.reporters)), r.evidence


def _tolerant_alerts(record):
    """By query and group, all that any client was told of it, in the order of delivery."""
    told = defaultdict(list)
    for r in results_in(record, record.answers, *ANY_STATUS):
        if "alert_above" in r.query and "tolerate" in r.query:
            told[_alert_of(r)].append(r)
    return told


def _alert_of(r):
    return r.answer["data"]["query"], str(r.said.get("labels"))


def _pages_ended_until_us(told: list[Result], coordinator: str) -> int:
    """A page ends once its alert has been clear, and is clear again at an instant after that was
    told. Returns the instant of the latest clear answer that has been so confirmed."""
    own = (r for r in told if r.answer.get("to") == coordinator)
    clear = [r for r in own if r.said.get("alert") == "clear"]
    last_us = max((r.at_us for r in clear), default=0)
    return max((r.at_us for r in clear if r.answer["at_us"] < last_us), default=0)


def _may_lack_the_catalog(record: Record, r: Result) -> bool:
    """Whether its own coordinator may. The Python client does not say which one it asked."""
    asked = [r.answer["to"]] if "to" in r.answer else record.end["coordinators"]
    return any(
        fault["began_us"] < r.answer["at_us"] < fault["at_us"] + RECOVERY_US
        for coordinator in asked
        for fault in without_quorum(record, coordinator)
    )


def _may_have_paged(record: Record, r: Result) -> bool:
    """Without the catalog an alert with a tolerance pages, but is answered as unknown."""
    holds = r.said.get("reported", {}).get("lo", -math.inf) > r.query["alert_above"]
    is_untold = r.said.get("alert") == "unknown" and holds and _may_lack_the_catalog(record, r)
    return r.said.get("alert") == "firing" or is_untold


def _lacks_a_witness(record, r, told, coordinators):
    """Whether the alert has fired since its coordinator last ended its page, and a member that
    reported then is missing now. The Python client does not say which coordinator it asked."""
    earlier = [each for each in told if each.at_us < r.at_us]
    asked = [r.answer["to"]] if "to" in r.answer else coordinators
    ended_us = min(_pages_ended_until_us(earlier, coordinator) for coordinator in asked)
    firings = [
        each
        for each in earlier
        if each.at_us > ended_us
        and _may_have_paged(record, each)
        and each.answer["data"]["revision"] == r.answer["data"]["revision"]
    ]
    return any(r.named - each.named for each in firings)


def _holds_as_last_heard(r, heard_us):
    """Whether the condition certainly holds if each member keeps a value that it had when it was
    last heard. A relay may have heard it up to a beat after the stream did."""

    def values(metric, pick):
        spans = ((id, at_us - BEAT_US / 4, at_us + BEAT_US) for id, at_us in heard_us.items())
        return [pick(r.truth.held(id, metric, *span), default=math.nan) for id, *span in spans]

    operands = [values(r.query["metric"], min)]
    if "divisor" in r.query:
        operands.append(values(r.query["divisor"], max))
    is_known = not any(math.isnan(value) for operand in operands for value in operand)
    return is_known and aggregate(r.query, *operands) > r.query["alert_above"]


def no_witness_is_overlooked(record):
    """On one stream, no tolerance clears an alert that has fired while its condition holds with
    each missing member as it was last heard."""
    for told in _tolerant_alerts(record).values():
        heard = {}
        for r in (r for r in told if r.answer["actor"].startswith("watcher")):
            watch = r.answer["actor"], r.answer["stream"], r.answer["data"]["revision"]
            state, before = r.said.get("alert"), heard.pop(watch, None)
            if not r.names_all or not r.rosters or (before is None and state != "firing"):
                continue
            away = {id: at_us for id, at_us in (before or {}).items() if id in r.named}
            worlds = [away | dict.fromkeys(reporters, r.at_us) for reporters in r.reporters]
            if away and r.said.get("alert_on") != "all":
                if all(_holds_as_last_heard(r, heard_us) for heard_us in worlds):
                    yield state != "clear", (r.evidence, away)
            if state != "clear":
                heard[watch] = min(worlds, key=len)


def _may_await_its_row(r, told):
    """Whether a firing follows within a beat, or nothing more is told while the row is written."""
    later = [each for each in told if r.at_us <= each.at_us <= r.at_us + BEAT_US]
    decided = [each.said["alert"] for each in later if each.said.get("alert") != "unknown"]
    return "firing" in decided or all(each.at_us == r.at_us for each in later)


def _starts_without_the_catalog(record: Record, r: Result, told: list[Result]) -> bool:
    """Its row cannot be written until the catalog has a leader again, so it is not told yet."""
    decided = [e for e in told if e.at_us < r.at_us and e.said.get("alert") in ("firing", "clear")]
    was_firing = bool(decided) and max(decided, key=lambda e: e.at_us).said["alert"] == "firing"
    return not was_firing and _may_lack_the_catalog(record, r)


def tolerant_alerts_are_decided(record):
    """Whenever the missing are tolerated, and `reported` is wholly on one side. It may wait
    for a server that reported while it fired, and a firing may wait for its row to be written."""
    told, coordinators = _tolerant_alerts(record), record.end["coordinators"]
    for r in results(record, "widened"):
        if "alert_above" in r.query and r.named and r.is_tolerated and not r.is_unconfirmed:
            reported, level = r.said.get("reported"), r.query["alert_above"]
            if reported and not reported["lo"] <= level < reported["hi"]:
                may_wait = r.said["alert"] == "unknown" and reported["hi"] <= level
                its = told[_alert_of(r)]
                if reported["lo"] > level and (
                    _may_await_its_row(r, its) or _starts_without_the_catalog(record, r, its)
                ):
                    continue
                if not (may_wait and _lacks_a_witness(record, r, its, coordinators)):
                    yield r.said["alert"] != "unknown", r.evidence


def empty_alerts_are_unknown(record):
    for answer in record.claims:
        if answer["data"]["query"].startswith("misspelt"):
            yield answer["data"]["alert"] == "unknown", answer


def unconfirmed_answers_are_open(record):
    for r in results(record, *ANY_STATUS):
        if r.is_unconfirmed:
            ends = r.said.get("lo", -math.inf), r.said.get("hi", math.inf)
            is_undecided = r.said.get("alert", "unknown") == "unknown" and "act_on" not in r.said
            yield ends == (-math.inf, math.inf) and is_undecided, r.evidence


def no_quorum_is_not_blind(record):
    """At each beat, each watcher gets `reported` for each query, over all but the dead server.
    One whose zones have their witnesses is confirmed instead, after 5 s at the latest."""
    for fault in record.faults_with("no_agreement"):
        watchers = set(record.watchers()) - {f"watcher-{host}" for host in fault["hosts"]}
        shown = set()
        for answer in record.answers_during(fault["from_us"], fault["at_us"]):
            data = answer["data"]
            has_reported = all("reported" in each for each in data.get("groups", [data]))
            is_shown = has_reported
            if is_witnessed(record, answer, fault):
                is_early = data["timestamp_us"] < fault["from_us"] + ALONE_US
                is_confirmed = "lo" in data or "groups" in data
                is_confirmed &= data.get("reason") != "catalog_unconfirmed"
                is_shown = is_confirmed or (is_early and has_reported)
            if is_shown and data["missing"] <= 1:
                beat_us = data["timestamp_us"] - data["timestamp_us"] % BEAT_US
                shown.add((answer["actor"], data["query"], beat_us))
        for beat_us in _beats_of(fault):
            for key in ((w, id, beat_us) for w in watchers for id in record.end["steady"]):
                yield key in shown, key
