# Bug 5205: servers that were joining let a wait skip a beat that had failed

Found by an independent test of coordinators under strain.

**How it showed.** Three servers joined just as the one at fault recovered for a beat. A rule that tolerated one missing server paged seven beats later. The rule with no tolerance did not.

**Cause.** A replay that found the condition false broke the wait only if the members that had not told were within the tolerance. So a tolerance made a rule quicker to page than none.
The test for this found that two long dead servers had the same effect, at every dip.

**Mend.** That test is deleted. A replay runs only once the condition has held again, without those that are still missing, so they cannot be why it held. Rules with and without a tolerance are now judged alike.

**Tests.** `serversThatJoinHideNoDip` and `moreDeadServersThanAreToleratedHideNoDip`, in `AggregateWaitsAcrossGapsTest`.

**Cost.** If the fault moves to a server that dies during a gap, and then moves back, the wait starts again.
