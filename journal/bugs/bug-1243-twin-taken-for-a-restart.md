# Bug 1243: a twin's arrival left the first server out for a beat, and ended its page

*Mended since, by [runs and the list in the digest](../who-counts.md). This entry describes the code before that.*

**How it showed.** Found by a test of the coordinators, with real processes. A server was paging when a second agent with its id started in another pool, just after a beat.
The next beat of the first pool was bounded without the server. That ended the page, and the alert was unknown from then on.

**Cause.** The twin's first hello looks like a restart, and its relabelling counted from the very beat at which the two were first heard to alternate. The stand-in was dated when the owner heard of that, just after the beat, so that beat did not miss it.

**Fix.** A twin's stand-in is dated one longest round trip, 0.4 s, before the owner hears of it, which is the earliest date that any application gets.

**Test.** `RelabellingTest.aServerStaysAMemberWhenItsTwinIsTakenForARestart` fails without the fix.

**Cost.** A query can wait for the catalog at that beat, as for any application.

**Still open.** If the server was the query's only member in its zone, the query has no reason to wait for that zone, and is answered before the news comes, as in bug 212. `soDoesOneThatIsItsQuerysOnlyMemberInTheZone` is expected to fail.
By reading, the same happens if the zone's digest leaves between the reports of the two twins. Holding each relabelling back until a beat has shown the earlier run to be silent would mend both, but would prolong bug 811 for every restart. That has not been tried.

## A review of the argument

It had an independent review. **Nothing here is impossible, and the answer is wrong, so this should be mended.** Bug 212's argument does not carry over, since this query had a member in the zone one beat earlier.
It could go on waiting for that zone for a beat or two after a relabelling has taken its last member there, which delays no query that never included the zone. That and the holding back are left to try.
