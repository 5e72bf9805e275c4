# Bug 1617: an outlier is forgotten if every coordinator dies before its mark is committed

**Fixed,** at the price that the last section refused. A coordinator that may have lost a zone's outliers assumes no range of any server that the zone's relay has not compared either,
until that server is heard (`ForgottenServers`). So a dead server is open after a restart of everything. Its queries stay usable, since a tolerance goes by `reported`.
The owner tells its peers who they are in each partial, and nothing is written. Catalog marks would have cost a write for every server that the first digest after a restart lacks.
The rest of this entry is of the time before.

A dead server that was last heard outside its declared range is assumed inside it, if its relay is replaced and every coordinator dies before the catalog has recorded that. Declare ranges that values cannot leave.

It is what [bug 207](bug-207-forgotten-outliers.md) left.

**Cause.** A coordinator that had just started took the catalog's marks to be complete. A relay compared gauges anew in each session, but forgot what series had shown.

**Fix.** A coordinator assumes no range in a zone that is older than itself until it has heard the zone, or a peer says that the catalog has all its outliers (`RecordedZones`).
A relay hands the outliers of series on to its next session, and tells of them while their servers are silent.

**Failed attempt.** To hand outliers from each session only to the next lost them, since a coordinator that has just started can first open a session that lacks the metric. They are now kept by id.

Another had a new coordinator take every server for an outlier that the first digest of its zone neither heard nor remembered. `OutlierTest` then failed, since a dead server lost both ends of its range in a restart of everything, and `anOutlierOutlastsItsRelaysToo` still did.

**Tests.** `UncheckedRangeTest.anOutlierOutlastsAllThatKnewOfItWhileTheCatalogStalled`, `soDoesOneOfSeriesThatOnlyItsRelayRemembers` and `aSilentZoneKeepsItsRangesThroughARollingRestart`.
`anOutlierOutlastsItsRelaysToo` now passes.

**Cost.** A zone that is silent through a restart of all coordinators at once, or through their upgrade, has open ranges until it is heard. Version 11 has one more frame.
`OwnRanges` allows those open ends, in a silent zone that the answering coordinator has never counted. The audit's `the_missing_cost_their_own_range` allows them for a member of a zone that no answer has counted since all coordinators were killed.

**Why the rest stays.** Once every process that heard the value has lost it, the cluster has just what it would have if the server had died inside its range.
To allow for that, every dead server would be open after any restart of everything, which `OutlierTest` forbids. To withhold a value until its mark is committed would delay the very pages that matter.
