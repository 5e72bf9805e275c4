"""Promises about restarts, and about watches of queries that the coordinators share."""

from .timing import RECOVERY_US

# A process that hangs is still shown as it was for this long.
STALE_STATUS_US = 2_300_000


def _kind(host):
    """A catalog member, a coordinator, or a relay of one zone."""
    return host[:2] if host.startswith("z") else host[0]


def _is_whole(answer):
    data = answer["data"]
    is_confirmed = data.get("reason") != "catalog_unconfirmed"
    return data["status"] != "unavailable" and is_confirmed and not data["missing"]


def _whole_watches(record, from_us, until_us):
    answers = record.answers_during(from_us, until_us)
    return {(answer["actor"], answer["data"]["query"]) for answer in answers if _is_whole(answer)}


def safe_restarts_are_safe(record):
    """While a process that was said to be safe is down, every watch is whole again by the third
    beat, and writes are acknowledged."""
    for fault in record.faults_with("said_safe"):
        span_us = fault["from_us"], fault["at_us"]
        whole = _whole_watches(record, *span_us)
        for coordinator, ids in record.end["watched"].items():
            for id in [] if coordinator in fault["hosts"] else ids:
                yield (f"watcher-{coordinator}", id) in whole, (coordinator, id, fault)
        writes = record.puts.values()
        yield any(span_us[0] < w["sent_us"] and w["at_us"] < span_us[1] for w in writes), fault


def the_needed_are_not_safe(record):
    """While one process is dead or paused, no other of its kind is safe to restart."""
    hosts = {name: host for host, name in record.end["names"].items()}
    statuses = [c for c in record.calls if c["path"] == "/v1/status" and c["status"] == 200]
    for fault in (fault for fault in record.faults if fault["name"] in ("kill", "pause")):
        down = [host for host in fault["hosts"] if host in record.end["names"]]
        known_us = fault["from_us"] + STALE_STATUS_US
        for call in statuses:
            if known_us < call["sent_us"] < call["at_us"] < fault["at_us"]:
                for process in call["reply"]["processes"]:
                    host = hosts[process["name"]]
                    if any(other != host and _kind(other) == _kind(host) for other in down):
                        yield not process["safe_to_restart"], (process, fault, call)


def shared_queries_recover(record):
    calm_us = max(fault["at_us"] for fault in record.faults)
    whole = _whole_watches(record, calm_us, calm_us + RECOVERY_US)
    for coordinator, ids in record.end["watched"].items():
        for id in ids:
            yield (f"watcher-{coordinator}", id) in whole, (coordinator, id)
