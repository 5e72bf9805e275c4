# Bug 1692: some older fixes have no test

**Open.** The fix of an inventory load that was reported as unchanged has no test, nor have three limits on a hostile relay. Two tests that each failed once were changed on a guess.

Found by a review of the documents and the journal. [changed-checks](../changed-checks.md) has what is known of it.

**Test.** It is a gap in the evidence, which no small test can show.
