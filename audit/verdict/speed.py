"""How soon a fault shows, and how soon it is over. Only faults that are made alone are timed."""

from collections import defaultdict

from .timing import is_whole

# The targets that docs/benchmarks.md holds 99% of a storm's queries to. Here all must meet them.
FLAGGED_US = 2_600_000
RECOVERED_US = 2_500_000
FAILED_OVER_US = 3_000_000


class Watches:
    """What the clients that never leave a working coordinator were shown."""

    def __init__(self, record):
        self._names = ["library", *(f"watcher-{c}" for c in record.end["coordinators"])]
        self._members = record.steady_members()
        self._answers = defaultdict(list)
        for answer in record.answers:
            if "stream" in answer:
                self._answers[answer["actor"], answer["data"]["query"]].append(answer)

    def show(self, test, fault, due_us):
        """Judges each watch of each query that the fault touches, by what came after it began."""
        gone = [f"watcher-{host}" for host in fault["hosts"]]
        for id, members in self._members.items():
            if not members.isdisjoint(fault.get("harms_only", members)):
                for name in (name for name in self._names if name not in gone):
                    shown_us = self._first_us(name, id, test, fault["from_us"])
                    yield shown_us <= due_us, (name, id, fault["name"], due_us, shown_us - due_us)

    def _first_us(self, name, id, test, after_us):
        later = (a for a in self._answers[name, id] if a["data"].get("timestamp_us", 0) > after_us)
        return next((answer["at_us"] for answer in later if test(answer)), float("inf"))


def _cuts(record):
    return [fault for fault in record.faults if fault["name"] == "cut" and "harms_only" in fault]


def silences_are_flagged_soon(record):
    watches = Watches(record)
    for fault in _cuts(record):
        yield from watches.show(lambda a: not is_whole(a), fault, fault["began_us"] + FLAGGED_US)


def silences_are_over_soon(record):
    watches = Watches(record)
    for fault in _cuts(record):
        yield from watches.show(is_whole, fault, fault["at_us"] + RECOVERED_US)


def failovers_are_quick(record):
    watches = Watches(record)
    for fault in (fault for fault in record.faults if "fails_over" in fault):
        yield from watches.show(is_whole, fault, fault["began_us"] + FAILED_OVER_US)


def stranded_zones_move(record):
    """Its queries must be whole again while its relays are still cut from its old owner."""
    watches = Watches(record)
    for fault in (fault for fault in record.faults if "stranded" in fault):
        yield from watches.show(is_whole, fault, fault["at_us"])
