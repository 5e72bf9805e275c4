# Bug 1688: no storm in one region has checked the fix of a late silence

**Open.** A silence was once told late because a quantile waited for a probe. That is mended, but no storm of the audit in one region has run to its end since.

Found by a review of the documents and the journal. [check-of-the-release](../check-of-the-release.md) has what is known of it.

**Test.** It is a gap in the evidence, which no small test can show. The run is `testing/audit/run --seed 17312 --only storm`.
