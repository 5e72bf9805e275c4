# Bug 1875: a range showed an outage as a condition that did not hold

Found by an independent test of the clients.

**How it showed.** It was an empty success with no warning.

**Cause.** Unusable answers were left out before the warnings were made.

**Fix.** All earlier answers count towards the warnings.

**Test.** `PastRangesTest.anOutageIsNotShownAsATimeWhenAConditionDidNotHold`.

**Cost.** None.
