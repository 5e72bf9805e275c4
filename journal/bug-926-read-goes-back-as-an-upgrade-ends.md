# Bug 926: a plain read could go back in time just as an upgrade ended

**How it showed.** It was found by reading the fix of [bug 211](bug-211-reads-go-back.md). A read is given an answer between beats, and version 5 records none. The catalog moves to version 6.
The next read, at another coordinator, finds no record and is given the last beat's answer, which under a long lease may be a minute older.

**Cause.** The first moment of version 6 was treated as if every earlier read had been recorded.

**Fix.** The move from version 5 counts as a read of every query, as a change of the lease does. The start of a new cluster does not.

**Cost.** Until the next beat, the first plain read of each query waits for a fresh answer.

**Tests.** `CatalogUpgradeTest.theEndOfAnUpgradeFromVersion5CountsAsAReadOfEveryQuery` and `theStartOfANewClusterHoldsUpNoRead`.

**What is left.** The move is dated when its entry was proposed, which is usually milliseconds before it counts. Two answers whose instants both fall between those times can still be read out of order, once in a cluster's life.
`aReadDuringTheWriteThatEndsAnUpgradeIsCovered` is expected to fail. Each coordinator could date the move by when it applied it, and confirm its catalog before it leaves a read unrecorded. That has not been tried.
