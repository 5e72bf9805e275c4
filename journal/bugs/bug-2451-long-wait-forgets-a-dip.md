# Bug 2451: beside a dead server, a long wait forgot a dip

Found by an independent test of the fix of bug 1620.

**How it showed.** `max(t) > 80 for 280s`, with no tolerance and one dead member, paged 260 s after a dip during a relay's stall.

**Cause.** The replay waited for the dead server until the alert would fire. Its beats were forgotten first, with what the living had told.

**Fix.** It stops waiting four beats before that.

**Test.** `AggregateWaitsAcrossGapsTest.aDeadServerHidesNoEarlyDipOfALongWait`.

**Cost.** None.
