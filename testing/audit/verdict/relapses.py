"""Promises that the worst bugs broke, and that no other check covers. Each has its forgery here."""

from .forgeries import first, saying
from .timing import RECOVERY_US, is_whole


def _told(record, watcher, id, from_us, until_us):
    answers = record.answers_during(from_us, until_us)
    return [a["data"] for a in answers if a["actor"] == watcher and a["data"]["query"] == id]


def _for_each_watch(record):
    for absence in record.absences:
        for id in absence["ids"]:
            for watcher in record.watchers():
                yield absence, id, watcher


def the_absent_are_missed(record):
    """While a server has lost a gauge or is refused, a query that would include it is not bounded
    or clear, and has nothing to act on over those that reported. Every watcher is told its name."""
    for absence, id, watcher in _for_each_watch(record):
        told = _told(record, watcher, id, absence["from_us"], absence["until_us"])
        for data in told:
            is_decided = data["status"] == "bounded" or data.get("alert") == "clear"
            yield not is_decided and data.get("act_on") != "reported", (absence, watcher, data)
        names = {name for data in told for name in data.get("missing_sources", ())}
        yield absence["source"] in names, (absence, watcher, id)


def absence_overlooked(record):
    id = first(record.absences, bool)["ids"][0]
    answers = (answer for answer in record.answers if answer["data"]["query"] == id)
    record.answers = [saying(answer, status="bounded") for answer in answers]


def absences_end(record):
    """Within ten beats of the gauge's return, or of the refused agent's exit."""
    for absence, id, watcher in _for_each_watch(record):
        told = _told(record, watcher, id, absence["until_us"], absence["at_us"] + RECOVERY_US)
        yield any(is_whole({"data": data}) for data in told), (absence, watcher, id)


def absence_goes_on(record):
    from_us = first(record.absences, bool)["from_us"]
    record.answers = [answer for answer in record.answers if answer["at_us"] < from_us]


def no_gauge_hides_series(record):
    """Each watcher gets a bounded answer, and every interval holds the sum of the series."""
    for known in record.known_values:
        for watcher in record.watchers():
            told = _told(record, watcher, known["id"], known["from_us"], known["at_us"])
            yield any(data["status"] == "bounded" for data in told), (known, watcher)
            for data in (data for data in told if "lo" in data):
                yield data["lo"] <= known["value"] <= data["hi"], (known, watcher, data)


def series_hidden(record):
    id = first(record.known_values, bool)["id"]
    record.answers = [saying(a, lo=0, hi=0) for a in record.answers if a["data"]["query"] == id]


def held_writes_undo_nothing(record):
    for read in record.held_writes:
        yield read["reply"] == read["wanted"], read


def held_write_made(record):
    read = first(record.held_writes, lambda read: "sources" in read["reply"])
    record.held_writes = [{**read, "reply": {"sources": read["reply"]["sources"][:-1]}}]


def spikes_page_nobody(record):
    for spikes in record.spikes:
        for poll in record.page_polls:
            yield not any(name.startswith(spikes["alert"]) for name in poll["pages"]), poll


def spike_paged(record):
    pages = {first(record.spikes, bool)["alert"]: ""}
    record.page_polls = [{**first(record.page_polls, bool), "pages": pages}]


def members_rejoin(record):
    """Within ten beats of its start, while a stranger holds the others' ports."""
    for member in record.rejoinings:
        yield member["at_us"] - member["started_us"] <= RECOVERY_US, member


def member_kept_out(record):
    record.rejoinings = [{**m, "at_us": m["at_us"] + RECOVERY_US} for m in record.rejoinings]
