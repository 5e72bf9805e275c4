# Bug 2033: a ratio of gauges fired on the 0 of a sum that had no members

Found by the simulation, in seed 5044 with `--series` and five hardships.

**How it showed.** `sum by (pool, site) (bytes{pool="a"}) / sum by (pool, site) (egress) <= 5` had no server of pool a. It should have been unknown, and fired on its 0 once a server without `pool` fell silent.

**Cause.** That server may have series with the label, so it was a missing member of the sum, and any member counted as data.

**Fix.** A gauge's term has no data if nobody has reported to it, and no missing member passes its tests by its own labels.

**Tests.** `ratio-without-a-numerator.test` and `UnmendedSeedsTest.aRatioWithoutANumeratorIsUndecided`.

**Cost.** If such servers had all of a term's series, the alert's other groups are unknown while they are all silent.
