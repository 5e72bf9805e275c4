"""Promises about what reaches Alertmanager, and about alerts' labels and annotations."""

import copy
import math
import re
from dataclasses import dataclass
from datetime import datetime

from .catalog import reads_are_linearizable, writes_survive

SERVER = re.compile(r"z\d-\d+")


@dataclass
class Incident:
    """One server is beyond every threshold. Alertmanager must show each change by its due time."""

    server: str
    began_us: int
    due_us: int
    ended_us: float = math.inf
    end_due_us: float = math.inf

    @property
    def zone(self):
        return self.server[:2]


def _incidents(record):
    incidents = []
    for change in sorted(record.incidents, key=lambda change: change["began_us"]):
        if change["is_start"]:
            incidents.append(Incident(change["server"], change["began_us"], change["due_us"]))
        else:
            last = [each for each in incidents if each.server == change["server"]][-1]
            last.ended_us, last.end_due_us = change["began_us"], change["due_us"]
    return incidents


def _alert_ids(record):
    queries = {id: writes[0]["query"] for id, writes in record.writes.items()}
    return [id for id, query in queries.items() if "text" in query and "shape" not in query]


def _zone_of(alert):
    return alert["labels"].get("site") or alert["labels"].get("instance", "")[:2]


def _started_us(alert):
    return datetime.fromisoformat(alert["startsAt"].replace("Z", "+00:00")).timestamp() * 1e6


def _pages(poll):
    """All but Leeway's own, which say that an alert cannot be decided, and those of the random
    queries, which are judged by their answers."""
    others = ("Leeway", "steady", "only-on-one-disk", "before-the-disk-filled")
    return [a for a in poll["alerts"] if not a["labels"]["alertname"].startswith(others)]


def _shown(poll, id, zone):
    return [a for a in _pages(poll) if a["labels"]["alertname"] == id and _zone_of(a) == zone]


def _sightings(record, from_us, until_us, id, zone):
    polls = (poll for poll in record.all_polls if from_us < poll["sent_us"] < until_us)
    return [_shown(poll, id, zone) for poll in polls]


def no_alert_is_lost(record):
    for incident in _incidents(record):
        span_us = incident.began_us, min(incident.due_us, incident.ended_us)
        for id in _alert_ids(record):
            yield any(_sightings(record, *span_us, id, incident.zone)), (id, vars(incident))


def no_alert_is_left_firing(record):
    for incident in _incidents(record):
        if incident.ended_us < math.inf:
            for id in _alert_ids(record):
                span_us = incident.ended_us, incident.end_due_us
                yield not all(_sightings(record, *span_us, id, incident.zone)), (id, vars(incident))


def no_alert_is_falsely_resolved(record):
    """An alert that ends and starts again between two polls has a later start."""
    for incident in _incidents(record):
        polls = [p for p in record.polls if incident.began_us < p["sent_us"] < incident.ended_us]
        for id in _alert_ids(record):
            for before, poll in zip(polls, polls[1:]):
                was, now = (_shown(each, id, incident.zone) for each in (before, poll))
                if was and poll["at_us"] < incident.ended_us:
                    goes_on = any(_started_us(alert) <= _started_us(was[0]) for alert in now)
                    yield goes_on, (id, vars(incident), before, poll)


def no_alert_is_false(record):
    """Each starts once for an incident, no sooner than its `for` allows, and never without one."""
    incidents, told = _incidents(record), set()
    for before, poll in zip([{"alerts": []}, *record.polls], record.polls):
        for alert in _pages(poll):
            known = (a for a in before["alerts"] if a["labels"] == alert["labels"])
            if not any(_started_us(alert) <= _started_us(each) for each in known):
                id, zone = alert["labels"]["query"], _zone_of(alert)
                began_by_us = poll["at_us"] - record.writes[id][0]["query"].get("for_s", 0) * 1e6
                causes = [i for i in incidents if i.zone == zone and i.began_us < began_by_us]
                cause = (id, causes[-1].began_us) if causes else None
                yield cause is not None and cause not in told, (alert, poll["at_us"], cause)
                told.add(cause)


def alerts_blame_the_culprit(record):
    culprits = {incident.zone: incident.server for incident in _incidents(record)}
    for poll in record.polls:
        for alert in _pages(poll):
            names = alert["annotations"].get("servers", ""), alert["labels"].get("instance", "")
            if blamed := set(SERVER.findall(" ".join(names))):
                yield blamed == {culprits.get(_zone_of(alert))}, (alert, poll["at_us"])


def alerts_carry_their_labels(record):
    for poll in record.polls:
        for alert in _pages(poll):
            put = record.writes[alert["labels"]["query"]][0]["query"]
            parts = ("labels", "annotations")
            yield all(put[part].items() <= alert[part].items() for part in parts), alert


def labels_are_stored_as_sent(record):
    for write in record.puts.values():
        for part in ("labels", "annotations"):
            yield write["reply"].get(part, {}) == write["query"].get(part, {}), write


def labels_survive(record):
    """Every read of a query that has them, and each last list, shows them as acknowledged."""
    labelled = copy.copy(record)
    labelled.writes = {id: w for id, w in record.writes.items() if "labels" in w[0]["query"]}
    yield from writes_survive(labelled)
    yield from (each for each in reads_are_linearizable(record) if each[1][0] in labelled.writes)
