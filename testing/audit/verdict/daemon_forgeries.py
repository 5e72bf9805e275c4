"""The forgeries for the cluster that has real daemons."""

from .forgeries import first, saying


def _input_claim(asked, test, change):
    def fits(answer):
        return answer["data"]["query"].endswith(asked) and test(answer["data"])

    def forge(record):
        answer = first(record.input_claims, fits)
        record.input_claims = [saying(answer, **change(answer["data"]))]

    return forge


def _is_bounded(data):
    return data["status"] == "bounded"


def _lacks_one(data):
    return "reported" in data and data["missing"] == 1


rate_stuck_at_zero = _input_claim("rate-glitchy_total", _is_bounded, lambda _: {"lo": 0, "hi": 0})
series_merged = _input_claim("matched-one", _is_bounded, lambda d: {"groups": d["groups"][1:]})
missing_taken_as_zero = _input_claim("sum-plain", _lacks_one, lambda data: data["reported"])
one_of_two_kept = _input_claim("sum-plain", _lacks_one, lambda _: {"reported": {"lo": 1, "hi": 1}})


def one_input_stays_unknown(record):
    id, answers = record.end["calm"][0], record.answers
    record.answers = [a for a in answers if a["data"]["query"] != id or not _is_bounded(a["data"])]


def pages_restarted(record):
    """No poll finds them gone, but from halfway through the trouble they have a later start."""
    (trouble,) = record.troubles

    def forged(poll):
        is_later = poll["sent_us"] > (trouble["from_us"] + trouble["at_us"]) / 2
        return {**poll, "pages": dict.fromkeys(poll["pages"], "9999")} if is_later else poll

    record.page_polls = list(map(forged, record.page_polls))


def canary_never_sent(record):
    """The last page that was due."""
    prefix = first(reversed(record.dues), lambda due: due["least"])["prefix"]

    def without(poll):
        return {**poll, "pages": {n: at for n, at in poll["pages"].items() if prefix not in n}}

    record.page_polls = list(map(without, record.page_polls))


def reads_slowed(record):
    reads = record.timed_reads
    record.timed_reads = [{**read, "at_us": read["at_us"] + 1_600_000} for read in reads]


def delete_unanswered(record):
    record.deletes = [{**first(record.deletes, bool), "status": 0}]
