# Bug 2452: retiring a dead server held up a page

Found by an independent test of the fix of bug 1620.

**How it showed.** A dead server was retired or put in maintenance just after a relay's stall. An alert with `for 60s` paged after 95 s, and after 73 s if the server stayed.

**Cause.** The server was no longer missing, so the replay asked it, and waited until the gap had left the window.

**Fix.** Only present members are asked.

**Test.** `AggregateWaitsAcrossGapsTest.aDeadServerThatIsRetiredAfterAGapHoldsUpNoPage`.

**Cost.** None.
