# Bug 1723: the history's backlog filled the heap

Found by an independent test of the clients.

**How it showed.** With 490 queries of 990 groups on three cores, the heap held 6,057 answers after 81 s, and nothing was bounded.

**Cause.** The queues between threads counted answers, whatever their groups.

**Fix.** They count groups and ranked entries too. Once the history is 100,000 behind, the widest answers go to it without their groups, and
reads of those are warned.

**Test.** `AlertsAndRankingsTest.aHistoryThatIsBehindGivesUpTheGroupsOfTheWidestAnswersAndSaysSo`.

**Cost.** A history that is behind has holes in the groups of the widest queries.

**Test today.** `RecorderTest.aHistoryThatIsBehindGivesUpTheGroupsOfTheWidestAnswersAndSaysSo`, since the history is now on disk.
