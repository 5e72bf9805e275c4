# Bug 2326: the upgrade put in force a maintenance window that had been refused

Shown on real processes by an independent test of the upgrade from version 10. A sum of 960 was bounded at 10, and a page ended.

**Cause.** The log holds refused commands too, and a replay judges them again. A list in brackets had become free of charge, so a selector that had cost too much no longer did.
A refused query would have come back likewise. The replay of version 6 did not judge a window's cost at all.

**Fix.** A command of an earlier version is charged as that version charged it.

**Test.** `QueryLimitsTest.aListInBracketsThatVersion10RefusedIsRefusedAtEveryReplay` and `OldCatalogTest.aSelectorThatCostTooMuchStaysRefused`.

**Cost.** None.
