# Bug 6600: namesakes of all the coordinators acknowledge writes while the old ones answer without them

*Open.*

**Found by** an independent test of the mend of [bug 5057](bug-5057-a-namesake-acknowledges.md).

**How it shows.** In a cluster without pins, both coordinators were cut off from the catalog, and two others were started under their ids at new addresses. A put got a 200, while the old pair agreed with each other and stayed bounded
at 100, where the acknowledged query gave 200. A lone coordinator did the same. With new ids the put was refused.

**Cause.** A moved coordinator is a newcomer, but newcomers are admitted once no other id is listed (`Newcomers.admitIfAlone`). A former process holds writes up only in zones that have witnesses.

**What was considered.** A former process could stay listed until an established coordinator or the operator has dismissed it. Then a lone coordinator, or a set of containers, would take no write after any restart at new addresses until the operator acted.
The mend of 5057 did not cause this, and should stay.

**Test.** `PendingWritesTest.namesakesOfAllTheCoordinatorsAcknowledgeNothingWhileThoseAnswer`, which is expected to fail.
