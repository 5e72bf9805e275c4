"""How soon a fault shows, and how soon it is over. The storm's faults are not timed."""

from collections import defaultdict
from typing import NamedTuple

from .results import selects_only
from .timing import HANDOVER_US, PAST_THE_LEASE_US, is_whole
from .truth import BEAT_US, LEASE_US

PASSED_OVER_US = 30_000_000


class Targets(NamedTuple):
    flagged_us: int
    recovered_us: int
    failed_over_us: int


# The project's targets for 99% of a benchmark's queries. Here all must meet them.
TARGETS = {
    "near": Targets(2_600_000, 2_500_000, 3_000_000),
    "far": Targets(3_600_000, 3_500_000, 4_000_000),
    "lossy": Targets(2_900_000, 4_000_000, 4_000_000),
}


def targets(record):
    return TARGETS[record.begin["links"]]


def _tells_of_a_silence(answer: dict) -> bool:
    """One that is bounded tells of none, even if it has `late`."""
    return answer["data"]["status"] != "bounded" and not is_whole(answer)


class Watches:
    """What the clients that never leave a working coordinator were shown."""

    def __init__(self, record):
        self._record, self._names = record, record.watches()
        self._members = record.steady_members()
        self._answers = defaultdict(list)
        for answer in record.answers:
            if "stream" in answer:
                self._answers[answer["actor"], answer["data"]["query"]].append(answer)

    def show(self, test, fault, due_us, ids=None):
        """Judges each watch of each query that the fault touches, by what came after it began."""
        names = self._without(fault["hosts"] + fault.get("out_of_action", []))
        for id in self.touched_by(fault) if ids is None else ids:
            for name in names:
                shown_us = self._first_us(name, id, test, fault["from_us"])
                yield shown_us <= due_us, (name, id, fault["name"], due_us, shown_us - due_us)

    def hold_nothing_whole(self, fault, from_us):
        """From then until the fault ends, the last answer of each query that it touches."""
        for id in self.touched_by(fault):
            for name in self._without(fault.get("out_of_action", [])):
                if self._may_be_inside(name, id, fault):
                    continue
                due_us = from_us + (HANDOVER_US if name == "library" else 0)
                answers = [a for a in self._answers[name, id] if a["at_us"] < fault["at_us"]]
                first_held = max(0, sum(a["at_us"] <= due_us for a in answers) - 1)
                whole = [a for a in answers[first_held:] if not _tells_of_a_silence(a)]
                yield not whole, (name, id, fault["name"], due_us, whole)

    def touched_by(self, fault):
        victims = fault.get("harms_only") or fault.get("silenced")
        return [id for id, of in self._members.items() if not of.isdisjoint(victims or of)]

    def _may_be_inside(self, name: str, id: str, fault: dict) -> bool:
        """Whether the client may be with a coordinator that still hears all the query's servers."""
        may_be_there = name == "library" or name.removeprefix("watcher-") in fault["hosts"]
        where = self._record.writes[id][0]["query"]["where"]
        witnessed = set(fault.get("witnessed", ()))
        return may_be_there and selects_only(where, witnessed, self._record.truth.sites)

    def _without(self, hosts):
        return [name for name in self._names if name.removeprefix("watcher-") not in hosts]

    def _first_us(self, name, id, test, after_us):
        later = (a for a in self._answers[name, id] if a["data"].get("timestamp_us", 0) > after_us)
        return next((answer["at_us"] for answer in later if test(answer)), float("inf"))


def _flagged(record, watches, fault):
    """The answer itself must show it, since a client need not read every group."""
    due_us = fault["began_us"] + targets(record).flagged_us
    return watches.show(
        lambda a: _tells_of_a_silence({"data": a["data"] | {"groups": ()}}), fault, due_us
    )


def _recovered(record, watches, fault):
    return watches.show(is_whole, fault, fault["at_us"] + targets(record).recovered_us)


def _failed_over(record, watches, fault, ids=None):
    due_us = fault["began_us"] + targets(record).failed_over_us
    return watches.show(is_whole, fault, due_us, ids)


def _cuts(record):
    return [fault for fault in record.faults if fault["name"] == "cut" and "harms_only" in fault]


def silences_are_flagged_soon(record):
    watches = Watches(record)
    for fault in _cuts(record):
        yield from _flagged(record, watches, fault)


def silences_are_over_soon(record):
    watches = Watches(record)
    for fault in _cuts(record):
        yield from _recovered(record, watches, fault)


def failovers_are_quick(record):
    watches = Watches(record)
    for fault in (fault for fault in record.faults if "fails_over" in fault):
        yield from _failed_over(record, watches, fault)


def stranded_zones_move(record):
    """Its queries must be whole again while its relays are still cut from its old owner."""
    watches = Watches(record)
    for fault in (fault for fault in record.faults if "stranded" in fault):
        yield from watches.show(is_whole, fault, fault["at_us"])


def adoptions_are_quick(record):
    watches = Watches(record)
    for fault in (fault for fault in record.faults if "stranded" in fault):
        yield from _failed_over(record, watches, fault)


def adopted_zones_do_not_return(record):
    """Not even when the next drill's failover is looking for a successor. Later drills may leave
    nobody else."""
    placements = [p["owners"] for p in record.placements if p["actor"] == "Failovers"]
    for zone in (fault["stranded"] for fault in record.faults_with("stranded")):
        before, *later = placements
        for owners in later:
            yield owners[zone] != before[zone], (zone, before, owners)


def stranded_owners_gain_no_zone(record):
    """An owner that was cut off from just one zone gains no other, even in that failover."""
    placements = [p["owners"] for p in record.placements if p["actor"] == "Failovers"]
    for stranded in (fault["stranded"] for fault in record.faults_with("stranded")):
        before, *later = placements
        for owners in later:
            for zone in owners.keys() - {stranded}:
                has_gained = before[zone] != owners[zone] == before[stranded]
                yield not has_gained, (stranded, before, owners)


def stranded_owners_inherit_no_zone(record):
    """For 30 s, failovers pass over an owner that was cut off from just one zone, even if a planned
    move would soon hide that they did not."""
    for fault in record.faults_with("stranded"):
        before = next(p["owners"] for p in record.placements if p["actor"] == "Failovers")
        inherited = set()
        for seen in (s for s in record.heirs if s["at_us"] < fault["began_us"] + PASSED_OVER_US):
            for zone, owner in seen["owners"].items():
                failover = seen["victim"], zone
                if seen["before"][zone] == seen["victim"] != owner and failover not in inherited:
                    inherited.add(failover)
                    yield owner != before[fault["stranded"]], (zone, before, seen)


def the_unreachable_get_no_zone(record):
    """Neither soon after its own zones were adopted, nor once every relay has tried it."""
    for placement in record.successors:
        yield placement["unreachable"] not in placement["owners"].values(), placement


def lateness_hides_no_silence(record):
    """However late the cluster is, a watcher is told in 3 s, and need not rely on the expiry. They
    are counted from the last beat that the silent can have reported for."""
    watches = Watches(record)
    for fault in (fault for fault in record.faults if "silenced" in fault):
        last_beat_us = fault["from_us"] - fault["from_us"] % BEAT_US
        yield from watches.hold_nothing_whole(fault, last_beat_us + LEASE_US + PAST_THE_LEASE_US)


def known_silences_do_not_wait(record):
    """A server whose own coordinator works is flagged as soon as if nothing else were wrong."""
    watches = Watches(record)
    for fault in (fault for fault in record.faults if fault.get("known")):
        yield from _flagged(record, watches, fault)


def _partings(record):
    return [fault for fault in record.faults if "apart" in fault]


def a_lost_region_is_flagged_soon(record):
    watches = Watches(record)
    for fault in _partings(record):
        yield from _flagged(record, watches, fault)


def the_other_region_carries_on(record):
    watches = Watches(record)
    for fault in _partings(record):
        untouched = set(record.end["steady"]).difference(watches.touched_by(fault))
        yield from _failed_over(record, watches, fault, sorted(untouched))


def regions_rejoin_soon(record):
    watches = Watches(record)
    for fault in _partings(record):
        yield from _recovered(record, watches, fault)
