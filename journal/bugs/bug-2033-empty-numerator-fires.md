# Bug 2033: a ratio of gauges fired on the 0 of a sum that had no members

**Open.** An alert with `by` on a sum of gauges that selects no server may fire on its 0, where it should be unknown, while a server that lacks the tested label is silent. Give every server the labels that your queries name.

Found by the simulation, in seed 5044 with `--series` and five hardships.

**Cause.** By the trace, the silent server may have series with the label, so it is a member, and any member of a gauge's term counts as data. No fix was tried.

**Test.** `UnmendedSeedsTest.aRatioWithoutANumeratorIsUndecided`, which is expected to fail.
