# Bug 1665: standing queries were widened while clients asked questions

**Open.** Standing queries were once widened for two beats of 17 while 150 clients asked questions. That has not been traced. Register what you ask often as a query.

Found by a review of the documents and the journal. [check-of-the-release](../check-of-the-release.md) has what is known of it.

**Test.** No small test is known to show it. `testing/audit/run --seed 18004 --only attacks` is the run to repeat.
