"""Promises that pages last as long as their trouble, and that one credential stops no other."""

import statistics
from collections import defaultdict

# An answer's whole life.
LONGEST_READ_US = 3_000_000
# What SECURITY.md allows one search of a large roster to delay others by.
USUAL_READ_US = 400_000
# A read waits for the catalog, which takes a far coordinator so long even in a calm.
ROUND_TRIP_US = {"near": 0, "far": 80_000, "lossy": 300_000}
CONFIRMED_READ = "/v1/queries/steady0"
LONGEST_DELETE_US = 5_000_000


def pages_outlast_silence(record):
    """One that ends and starts again between two polls has a later start."""
    for trouble in record.troubles:
        polls = [poll for poll in record.page_polls if poll["actor"] == "pager"]
        first, *later = (p for p in polls if trouble["from_us"] < p["sent_us"] < trouble["at_us"])
        started = dict(first["pages"])
        for poll in later:
            for name in first["pages"]:
                # Times of one format, in UTC, are in the order of their texts.
                goes_on = name in poll["pages"] and poll["pages"][name] <= started[name]
                yield goes_on, (name, started[name], poll["pages"].get(name), poll["sent_us"])
                started[name] = poll["pages"].get(name, started[name])


def pages_come_and_go_in_time(record):
    """When trouble starts, when it ends, and all through another credential's attack."""
    for due in record.dues:
        polls = (p for p in record.page_polls if due["from_us"] <= p["sent_us"] <= due["due_us"])
        counts = {sum(name.startswith(due["prefix"]) for name in poll["pages"]) for poll in polls}
        yield any(due["least"] <= count <= due["most"] for count in counts), (due, sorted(counts))


def others_reads_go_on(record):
    for attack in record.faults_with("harms_only"):
        times_us = defaultdict(list)
        for read in record.timed_reads:
            if attack["from_us"] < read["sent_us"] < attack["at_us"]:
                times_us[read["to"]].append(took_us := read["at_us"] - read["sent_us"])
                yield read["status"] == 200 and took_us <= LONGEST_READ_US, (attack["name"], read)
        for coordinator in record.end["coordinators"]:
            usual_us = statistics.median(times_us[coordinator] or [LONGEST_READ_US])
            delay_us = usual_us - _round_trip_us(record, coordinator)
            yield delay_us <= USUAL_READ_US, (attack["name"], coordinator, usual_us)


def _round_trip_us(record, coordinator):
    """No more than its fastest read that waits for the catalog took, so a coordinator near the
    catalog is allowed none."""
    wanted = coordinator, CONFIRMED_READ, 200
    reads = (r for r in record.timed_reads if (r["to"], r["path"], r["status"]) == wanted)
    fastest_us = min((read["at_us"] - read["sent_us"] for read in reads), default=0)
    return min(ROUND_TRIP_US[record.begin["links"]], fastest_us)


def deletes_always_work(record):
    """Each is acknowledged soon, and the last list of every coordinator lacks its query."""
    for delete in record.deletes:
        is_soon = delete["at_us"] - delete["sent_us"] <= LONGEST_DELETE_US
        yield delete["status"] == 200 and is_soon, delete
    for call in [c for c in record.calls if c["actor"] == "operator" and c["method"] == "GET"]:
        if call["path"] == "/v1/queries":
            listed = {query["id"] for query in call.get("reply", {}).get("queries", ())}
            left = listed & {delete["id"] for delete in record.deletes}
            yield call["status"] == 200 and not left, (call["to"], call["status"], sorted(left))
