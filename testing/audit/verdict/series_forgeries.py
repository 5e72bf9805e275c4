"""The forgeries for the cluster that has series and an Alertmanager."""

from .forgeries import beside, first, saying


def _claim(record, shape, test):
    def fits(answer):
        return record.put_of(answer)["query"]["shape"] == shape and test(answer["data"])

    return first(record.series_claims, fits)


def _is_bounded(data):
    return data["status"] == "bounded"


def rate_beside(record):
    answer = _claim(record, "error_share", _is_bounded)
    record.series_claims = [saying(answer, **beside(answer["data"]))]


def missing_taken_as_zero(record):
    """The interval over those that reported is given as the whole."""
    answers = (a for a in record.series_claims if "reported" in a["data"])
    record.series_claims = [saying(answer, **answer["data"]["reported"]) for answer in answers]


def reported_beside(record):
    answer = _claim(record, "total", lambda data: "reported" in data and 0 < data["missing"] < 100)
    record.series_claims = [saying(answer, reported=beside(answer["data"]["reported"]))]


def bucket_as_narrow_as_the_number(record):
    answer = _claim(record, "latency", _is_bounded)
    interval = {end: answer["data"][end] for end in ("lo", "hi")}
    record.series_claims = [saying(answer, bucket=interval)]


def too_wide(record):
    answer = _claim(record, "total", _is_bounded)
    record.series_claims = [saying(answer, hi=answer["data"]["lo"] * 1.101)]


def last_group_bounded(record):
    def forged(answer):
        *others, last = answer["data"]["groups"]
        return saying(answer, groups=[*others, {**last, "status": "bounded"}])

    answers = [answer for answer in record.series_claims if answer["data"].get("groups")]
    record.series_claims = [forged(a) for a in answers if "hi" in a["data"]["groups"][-1]]


def group_left_out(record):
    answer = _claim(record, "by_customer", _is_bounded)
    record.series_claims = [saying(answer, groups=answer["data"]["groups"][:-1])]


def leader_demoted(record):
    answer = _claim(record, "top", _is_bounded)
    leader, *others = answer["data"]["ranking"]
    ranking = [{**leader, "best_rank": 2, "worst_rank": 2}, *others]
    record.series_claims = [saying(answer, ranking=ranking)]


def _each_alert(change):
    def forge(record):
        record.polls = [{**poll, "alerts": change(poll["alerts"])} for poll in record.polls]
        record.all_polls = record.polls

    return forge


alert_never_sent = _each_alert(lambda of: [a for a in of if a["labels"]["alertname"] != "Hot"])
bystander_blamed = _each_alert(lambda of: [{**a, "annotations": {"servers": "z9-1"}} for a in of])
annotations_dropped = _each_alert(lambda of: [{**a, "annotations": {}} for a in of])


def alerts_never_end(record):
    polls, seen = [], {}
    for poll in record.polls:
        seen |= {str(alert["labels"]): alert for alert in poll["alerts"]}
        polls.append({**poll, "alerts": list(seen.values())})
    record.all_polls = polls


def alerts_flap(record):
    """The last poll but one finds nothing. So they are resolved, and then start a second time."""
    *earlier, gap, last = record.polls
    record.polls = [*earlier, {**gap, "alerts": []}, last]


def labels_dropped(record):
    record.puts = {k: {**w, "reply": {**w["reply"], "labels": {}}} for k, w in record.puts.items()}


def annotations_lost(record):
    """Every list lacks them."""

    def without(call):
        listed = call["reply"]["queries"]
        queries = [{k: v for k, v in query.items() if k != "annotations"} for query in listed]
        return {**call, "reply": {"queries": queries}}

    lists = (c for c in record.calls if c["path"] == "/v1/queries" and c["status"] == 200)
    record.calls = list(map(without, lists))


def one_watch_stays_widened(record):
    id = record.end["watched"]["c1"][0]
    answers = record.answers
    record.answers = [saying(a, missing=1) if a["data"]["query"] == id else a for a in answers]


def everything_is_safe(record):
    def forged(call):
        processes = [{**each, "safe_to_restart": True} for each in call["reply"]["processes"]]
        return {**call, "reply": {"processes": processes}}

    record.calls = [forged(c) for c in record.calls if "processes" in c.get("reply", ())]
