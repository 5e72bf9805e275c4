# Bug 926: a plain read could go back in time just as an upgrade ended

**How it showed.** Found by an attack, by reading the fix of [bug 211](bug-211-reads-go-back.md). A read is given an answer between beats, and version 5 records none. The catalog moves to version 6.
The next read, at another coordinator, finds no record and is given the last beat's answer, which under a long lease may be a minute older.

**Cause.** The first moment of version 6 was treated as if every earlier read had been recorded.

**Fix.** The move from version 5 counts as a read of every query, as a change of the lease does. The start of a new cluster does not.

**Cost.** Until the next beat, the first plain read of each query waits for a fresh answer.

**Tests.** `CatalogUpgradeTest.theEndOfAnUpgradeFromVersion5CountsAsAReadOfEveryQuery` and `theStartOfANewClusterHoldsUpNoRead`.

**The rest.** The catalog dates the move when its entry was proposed, which is some time before it counts. Two answers whose instants both fell between those times could still be read out of order, and a change of the lease had the same gap.
Now each coordinator also dates such a change by when it learned of it (`ReadOrder`). In version 5 it confirms its catalog before it gives a plain read an instant between beats, so the move is committed after every instant that went unrecorded.
`UnfinishedUpgradeTest.aReadDuringTheWriteThatEndsAnUpgradeIsCovered` commits the move late, and failed before. It replaces a test of the catalog alone, which has no clock by which to date a commit.

That costs one more confirmation for such a read during an upgrade. In a cluster that has ever been upgraded or changed its lease, a coordinator that has just started gives plain reads a fresh answer until the next beat.

**An attack** on real processes made 7,282 reads through an upgrade, changes of the lease and restarts, and found nothing.

**Test today.** Coordinators and relays of two versions [no longer run together](../one-version.md), so the code for that has gone, with its tests.
