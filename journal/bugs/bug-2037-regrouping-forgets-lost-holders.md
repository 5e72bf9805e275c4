# Bug 2037: a query that is regrouped forgets the holders that it has lost

**Open.** If the first server with a label of its own, such as `app`, joins while most of the servers with the series are silent, a tolerant `sum by (app) (requests)` becomes usable over the rest. Give servers' labels other names than the labels of series by which you group.

Found by an independent test of the fix of bug 1743.

**How it showed.** Two of three holders were dead, and the sum was not usable. A server with `app="db"` joined, and it became usable at 100 of 300.

**Likely cause.** The series of unlabelled servers are then lent to other groups of members, whose `Holders` did not see the counts fall. This is from reading the code, and no fix was tried. What would mend bug 2030 would mend this too.

**Test.** `QueryScriptsTest.aToleranceIsOfTheHoldersAfterARegrouping`, which is expected to fail.
