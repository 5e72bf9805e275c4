# Bug 2061: a range showed a time with no answers as a condition that did not hold

Found by an independent test of the API.

**How it showed.** After the coordinator's pause, an incident was an empty success. The fix of bug 1875 had missed this.

**Cause.** Only unusable answers were warned of, and not absent ones.

**Fix.** Any step with no answer is warned of.

**Test.** `PastRangesTest.stepsWithNoAnswerAreNotShownAsATimeWhenAConditionDidNotHold`.

**Cost.** A graph has that warning until it has filled.
