# Bug 1317: a fresh read of any query made a narrowed range be assumed

Found by a test of the fix of 1309, with real processes.

**How it showed.** A series had been heard at 900 and was now unknown, and its metric's maximum was lowered to 500. One `?fresh=true` read of another query made the interval end at 500, and the alert clear over all.

**Cause.** The fix of 1065 takes a server to have been heard under a range if no tally of an instant lists it as unknown. A poll between beats has tallies only of the subjects that it asks for.

**Fix.** Only a beat's evidence counts for that.

**Test.** `OutlierTest.aFreshReadOfAnotherQueryIsNoCheckOfANarrowedRange`.

**Cost.** None: a beat comes every 1.8 s.

**The first case again.** The answer stayed open above, and the alert unknown, through three fresh reads.

**Attack.** The mark outlasted two fresh reads and eight other events.
