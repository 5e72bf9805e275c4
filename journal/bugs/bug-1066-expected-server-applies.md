# Bug 1066: a server of the inventory was held to the usual range after it had told of more

Found by a test of the core, with real processes.

**How it showed.** An expected server joined with its own limit of 5,000 and a value of 4,000. For a beat the sum was widened to 1,200 for a true 4,200, and an alert on the max was clear.

**Cause.** It was a missing member already, as the inventory described it, and so was not treated as an applicant.

**Fix.** If its application shows that it may be outside the range that was assumed, or its zone's evidence does not name it, nothing is assumed of it until it counts (`ApplicantRanges.allowingFor`).

**Test.** `JoiningRangesTest.oneThatTheInventoryExpectsIsNotHeldToTheRangeThatWasAssumedOfIt`.

**Cost.** Such a server leaves its queries open for a beat. `OwnRanges` allows that.

**Attack.** An independent test reran the first case. The sum was open for the joining beat, and then right.
