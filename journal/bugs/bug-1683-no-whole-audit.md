# Bug 1683: no whole audit has passed

**Open.** No whole audit has passed on the present design, so real faults may hide among its breaches. Run Leeway beside your present monitoring.

Found by a review of the documents and the journal. [check-of-the-release](../check-of-the-release.md) has what is known of it.

**Test.** It is a gap in the evidence, which no small test can show. The whole audit is `testing/audit/run --seed 1`.
