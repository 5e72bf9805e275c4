# Extending the deadline while the cluster is late

This rule has been replaced by [a general one](answer-deadline.md).

## The problem

At the deadline, 0.55 s after a beat, a query with no bounded answer was given what there was. But a failover takes 0.7 s to notice and
0.1 to 0.4 s to carry out. So one that began near a beat took good answers away from clients, and brought bounded ones a moment later.
The answers that it took away were true and current until 1.2 s after the beat. We had already let them stand
[while the catalog was slow](catalog-stalls.md), as a special case.

## Options

1. **Move the deadline to 1.1 s for everything.** The simplest. A site that is cut off with its relays would then be flagged up to
   2.9 s after the cut, and not 2.35 s. That keeps the promise of 3 s, but is slower in just the case that the user cares most about.
2. **Wait while a peer's heartbeats are overdue, or one was just evicted.** Built first, and never committed. It misses a coordinator
   that is alive and merely late, which is the usual way to lose a beat on a crowded machine.
3. **Wait while any active coordinator has not sent its partial for the beat, one was just evicted, or the catalog has not confirmed** (chosen).
   A query that is known to lack a source does not wait. A coordinator with no relays now sends an empty partial, so that its
   silence cannot be taken for lateness.

In simulation we paused a zone's owner at each of 36 points in the beat, and timed how long a fleet-wide query was not bounded at
another coordinator.

| | pauses that showed | mean | worst |
| --- | --- | --- | --- |
| one region, before | 5 of 36 | 0.015 s | 0.17 s |
| 80 ms apart, before | 12 of 36 | 0.091 s | 0.45 s |
| either, with the extension | 0 of 36 | 0 | 0 |

## The price

Zones that are really cut off *during* a failover, or with their coordinator, are flagged at 1.1 s and not 0.55 s. When we cut two regions
apart, the far one's queries were flagged after 2.15 to 2.50 s; the worst case is 2.9 s. Nothing is labelled bounded without its evidence,
and no answer outlasts its expiry, so the promises do not depend on any of this.
