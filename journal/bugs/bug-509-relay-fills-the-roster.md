# Bug 509: one relay could fill every coordinator's heap through the roster

Found by the review of security that examined bbc28c73.

**How it showed.** A relay applied for made-up servers that had 512 names of metrics each. Coordinators with a heap of 512 MB ran out of memory within minutes.

**Cause.** An application could hold far more than an agent's hello, and only the rate of applications was limited. A relay got a fresh allowance by having its zone moved.

**Fix.** `RosterLimits` ignores an application that no hello could have made: over 32 gauges, any former gauge, or more bytes than a datagram. And a zone whose
members take 64 MB of heap, with each distinct string counted once, enrols no more. That is judged from the roster, so moves and restarts change nothing. It is checked
before the log, so a backup can always be restored.

**Tests.** `RosterRequestFloodTest.anApplicationThatNoAgentCouldHaveMadeIsIgnored` and `aZoneWhoseSourcesShareNoNamesFillsUpSoonerAndHindersNoOther`.

**Cost.** A zone of over 5,400 sources is measured once for each of its versions that meets an application. A zone whose servers share hardly any labels holds about 10,000
of them and not 20,000, and the coordinator's log says so.

**Attack.** A review checked that every hello of a real agent makes an application that is taken, and repeated the flood with a real relay. It found nothing.

**Many zones together.** That limit was for each zone, so 32 zones could still fill a coordinator's 2 GB. Now, once the roster without its largest zone takes a sixth of the smallest coordinator's heap, a zone enrols more only while it has
less than an equal share of another twelfth. `RosterRequestFloodTest.manyZonesTogetherCannotFillTheHeapAndASmallOneStillGrows` failed before, and `oneZoneCannotCrowdTheRoster` failed while the largest zone was counted too. The cost is that honest zones above that share then enrol nobody either,
until the made-up servers are retired or the heaps are raised. By this estimate 60,000 servers with ten labels each take about 45 MB, so they need heaps of 300 MB. A catalog member's heap is not known to coordinators, and was not tried with such a roster.

**At the brief's size.** The packaged heap of 2 GB is crowded at over 300 MB. A review enrolled 60,000 servers, 20,000 of them in one zone, each with 16 labels whose values no other had.
None was turned away (`RosterRequestFloodTest.thePackagedHeapTakesSixtyThousandServersThatShareNoValues`).
