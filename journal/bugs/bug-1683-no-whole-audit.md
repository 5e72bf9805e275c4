# Bug 1683: no whole audit has passed

**Open.** No whole audit has passed on the present design, so real faults may hide among its breaches. Run Leeway beside your present monitoring.

Found by a review of the documents and the journal. [check-of-the-release](../check-of-the-release.md) has what is known of it.

[The latest whole audit](../audit-with-restored-checks.md#a-whole-audit), in one region, failed in seven parts of ten. It found bugs 2421 and 2422, and six mistakes of its own.
Two parts passed only on eight cores. One stall of a fleet was not proved to be crowding. Most parts have not been run over lossy links since the latest fixes.
[Since then](../audit-with-restored-checks.md#the-parts-that-had-failed) the drills, the relapses and the lossy upheavals have passed on a new seed, and the storm has not.
[At 8b587f37](../audit-with-restored-checks.md#the-final-code) `living` and `applications` passed, and `daemons`, `moves` (2670) and `storm` each failed one check. Four parts were not run.
[Those ran on the final code](../audit-with-restored-checks.md#the-other-parts). `series`, `attacks` and `upheavals` passed, and `drills` failed one check. So did `series` over lossy links.

**Test.** It is a gap in the evidence, which no small test can show. Each fault of the product that a run finds gets its own entry and test. The whole audit is `testing/audit/run --seed 1`.
