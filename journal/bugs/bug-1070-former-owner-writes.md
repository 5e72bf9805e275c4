# Bug 1070: an evicted coordinator retired or relabelled a server on an old request

**How it showed.** Found by a test of relays and membership, with real processes. A zone's owner was paused just as a server asked to leave. The zone failed over, and the server was retired and came back.
The old owner resumed, read the request from its socket, and retired the server again. Sums were bounded without it: for a beat if it was healthy, and for as long as it was silent otherwise. An old relabelling did the same.

**Cause.** A coordinator that has just resumed still takes itself for healthy, and for the owner. Its commands named no owner, so the catalog could not refuse them.

**Fix.** The catalog counts each zone's changes of owner. An owner wraps what it writes on its relays' word in `AsOwner`, with the count that it knew, and the catalog refuses that if the count has moved on.
This covers enrolments, stand-ins, retirements on request and for silence, the known relays, and the clearing of outliers' marks. A mark may still be set late, since that only opens an interval and a lost mark would close one.

**Test.** `FormerOwnerTest`, whose two cases fail without the guard, and `AsOwnerTest`.

**Attacked.** A zone that moves away and back has another count. Replicas that began from a snapshot of version 5 and from the log agree on it, because it starts at zero with version 6.

**Cost.** A new command, and a number for each zone in snapshots. A request that meets a change of owner waits for the relay to repeat it to the new one. A server that has stopped by then stays missing until it is retired.
The guard begins when the catalog reaches version 6, because coordinators of version 5 could not apply it.

## An owner that keeps its zone

Found by a test of this fix, with real processes. A sole coordinator was paused for 7 s, kept its zone, and retired a restarted server on its old request, which had no time.
In version 6 a relay now dates its requests for retirements, and the owner ignores one that is certainly older than the longest round trip, 0.4 s. An agent that is still leaving asks again, and one that has stopped stays missing until it is retired.
`RosterRequestFloodTest.aRequestToLeaveThatHasWaitedIsIgnoredUntilItIsRepeated` shows it.

## A retirement that is already on its way

Found by reading, during the fix above. No check by the owner can help once it has decided: it may be paused before it writes, the write may be held up, and the log may repeat it.
A server that came back meanwhile was still on the roster, so its relay saw no reason to apply for it. If it then fell silent, it was left out for good. The same held for a server that was being retired for its silence.

**Fix.** Only the relay knows of the return, so the relay mends it. It notes when it hears an enrolled source as a new run, or after a silence (`Comeback`). If the roster then drops that source, the relay applies for it at once, before its next digest, with that date.
The catalog dates a retirement by when it was asked for, or when the server was still silent, and no longer by its write. So a comeback that is later than the decision enrols the server again, and one that is earlier than an operator's retirement does not.
The catalog also ignores a retirement if it has one of that source with the same date or a later one.

A comeback stands for an hour if this relay heard the earlier run ask to leave, and otherwise for a minute and two leases. A coordinator gives a write up after a few seconds.
An hour for all would have each operator's retirement in the hour after a failover followed by an hour of applications that the owner ignores.

**Test.** `LateRetirementTest` holds the write for 7 s and for 100 s, changes the relay meanwhile, retires for silence, and repeats the entry. Those cases fail without the fix. Two more show that an operator's retirement, and a second request to leave, still stand.

**Cost.** `Retire` and `RetireSilent` carry a date (version 6). The returned server is missing for a beat or two, like any that joins, and bug 212 applies to it as to those. The fix needs a relay and a catalog of version 6.

An independent test showed the same with real processes, by a stall of the catalog for 3 s. That script now finds the server missing.

**Test today.** `FormerOwnerTest.itNeitherRetiresNorRelabelsAServerThatHasComeBack`.
