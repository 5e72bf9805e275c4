# Bug 1070: an evicted coordinator retired or relabelled a server on an old request

**How it showed.** Found by a tester of relays and membership, with real processes. A zone's owner was paused just as a server asked to leave. The zone failed over, and the server was retired and came back.
The old owner resumed, read the request from its socket, and retired the server again. Sums were bounded without it: for a beat if it was healthy, and for as long as it was silent otherwise. An old relabelling did the same.

**Cause.** A coordinator that has just resumed still takes itself for healthy, and for the owner. Its commands named no owner, so the catalog could not refuse them.

**Fix.** The catalog counts each zone's changes of owner. An owner wraps what it writes on its relays' word in `AsOwner`, with the count that it knew, and the catalog refuses that if the count has moved on.
This covers enrolments, stand-ins, retirements on request and for silence, the known relays, and the clearing of outliers' marks. A mark may still be set late, since that only opens an interval and a lost mark would close one.

**Test.** `FormerOwnerTest`, whose two cases fail without the guard, and `AsOwnerTest`.

**Attacked.** A zone that moves away and back has another count. Replicas that began from a snapshot of version 5 and from the log agree on it, because it starts at zero with version 6.

**Cost.** A new command, and a number for each zone in snapshots. A request that meets a change of owner waits for the relay to repeat it to the new one. A server that has stopped by then stays missing until it is retired.
The guard begins when the catalog reaches version 6, because coordinators of version 5 could not apply it.

## An owner that keeps its zone

Found by a tester of this fix, with real processes. A sole coordinator was paused for 7 s, kept its zone, and retired a restarted server on its old request, which had no time.
In version 6 a relay now dates its requests for retirements, and the owner ignores one that is certainly older than the longest round trip, 0.4 s. An agent that is still leaving asks again, and one that has stopped stays missing until it is retired.
`RosterRequestFloodTest.aRequestToLeaveThatHasWaitedIsIgnoredUntilItIsRepeated` shows it. The date does not cover a pause that begins after the owner has read the request, nor a relay that does not know the time.
