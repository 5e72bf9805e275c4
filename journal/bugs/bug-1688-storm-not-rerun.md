# Bug 1688: no storm in one region had checked the fix of a late silence

Found by a review of the documents and the journal. A silence was once told late because a quantile waited for a probe, and no storm in one region had run to its end since [that was mended](../check-of-the-release.md).

**Test.** `testing/audit/run --seed 22103 --only storm` [ran to its end](../audit-with-restored-checks.md), and told every silence in time. It failed only for bug 1501.
