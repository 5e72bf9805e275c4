# Bug 1617: an outlier is forgotten if every coordinator dies before its mark is committed

Mended by [the coordinators' disks](#the-mend), which the last row of the table below proposed. What comes before that tells of the earlier attempts.

It is what [bug 207](bug-207-forgotten-outliers.md) left.

**Cause.** A coordinator that had just started took the catalog's marks to be complete. A relay compared gauges anew in each session, but forgot what series had shown.

**Fix.** A coordinator assumes no range in a zone that is older than itself until it has heard the zone, or a peer says that the catalog has all its outliers (`RecordedZones`).
A relay hands the outliers of series on to its next session, and tells of them while their servers are silent.

**Failed attempt.** To hand outliers from each session only to the next lost them, since a coordinator that has just started can first open a session that lacks the metric. They are now kept by id.

Another had a new coordinator take every server for an outlier that the first digest of its zone neither heard nor remembered. `OutlierTest` then failed, since a dead server lost both ends of its range in a restart of everything, and `anOutlierOutlastsItsRelaysToo` still did.

**Tests.** `UncheckedRangeTest.anOutlierOutlastsAllThatKnewOfItWhileTheCatalogStalled`, `soDoesOneOfSeriesThatOnlyItsRelayRemembers` and `aSilentZoneKeepsItsRangesThroughARollingRestart`.

**Cost.** A zone that is silent through a restart of all coordinators at once, or through their upgrade, has open ranges until it is heard. Version 11 has one more frame.
`OwnRanges` allows those open ends, in a silent zone that the answering coordinator has never counted. The audit's `the_missing_cost_their_own_range` allows them for a member of a zone that no answer has counted since all coordinators were killed.

**Why the rest stays.** Once every process that heard the value has lost it, the cluster has just what it would have if the server had died inside its range.
To allow for that, every dead server would be open after any restart of everything, which `OutlierTest` forbids. To withhold a value until its mark is committed would delay the very pages that matter.

**A fix that was undone.** Commit faa599507 paid that price. A coordinator that might have lost a zone's outliers assumed no range of any server that the relay had not compared either, until it was heard.
`OwnRanges` was widened three times for it, and still failed in 3 of 30 seeds of `--no-churn --hardship WRONG_CLOCKS`. In seed 2, a coordinator opened the range of a living server, though the check saw no restart that could have lost anything.
Two likely causes were read from the code and that trace, and neither was proved:

- A coordinator that first reads the catalog after a zone has enrolled cannot tell that from a restart. That had cost only the time until the zone was heard, and now lasted.
- A server stayed forgotten in every metric until one digest compared all of its gauges. So one gauge that is never set would keep its other ranges open for good.

Another attempt should forget by server and metric. Its check should excuse a coordinator only if no peer that it has heard knew the server. With that rule, 200 ordinary seeds passed on the undone code.

**Why no fix passes both checks.** Take two runs in which the catalog stalls, a server dies, and then everything restarts. In one the server first left its range. Nothing that is left differs, since only the catalog has a disk.
The marked test needs an open end in that run, and `OwnRanges` forbids one in the other. So any fix must keep the mark somewhere. These were weighed, and none was built:

| where | why not |
| --- | --- |
| The catalog records that a server died inside its range, and any other dead server is open. | That is the undone fix with fewer open ends. A server that dies during the stall is still opened wrongly. |
| The relays of other zones hold the marks that the catalog lacks. | It would pass the marked test, which spares them. It would not survive a restart of everything, which is when all coordinators are most likely to die together. |
| A relay writes its marks to a disk. | A relay has no state, and a partner or a new machine would not have the file. |
| Each coordinator writes the marks that the catalog lacks to its `state_dir`, which now holds its history anyway. | It alone would survive a restart of everything, and could pass both checks. It was not tried. A coordinator could assume no range of a zone's dead servers until it had heard from a peer with such a disk, and a lost disk needs a rule too. |

## The mend

Every coordinator learns each zone's outliers from the partials, so each writes those that the catalog lacks to `outliers.json` (`UnrecordedOutliers`). An owner adds the marks that no partial shows, such as that of a series which has come back into its range.
The file is empty nearly always, and is written on a thread of its own.

The table feared a rule for waiting on peers' disks. None is needed, since a coordinator that has just started promises nothing until the catalog takes its writes. So it first gives the catalog its notes, by the command that restores a backup's marks, and only then checks its own health.
Its evaluators and its peers read the marks from the log, as they do any others. No range is opened that was not really left, so `OwnRanges` is unchanged.

An overlay of recalled marks in memory, with a frame to share it, was weighed first. It needed rules for when a mark leaves the overlay, in three kinds of replica.

**What is assumed.** If every disk that had the mark is lost too, or every process dies in the milliseconds before a write ends, nothing differs from a death inside the range. A coordinator on a new machine knows no mark until one with its disk has started.

**Tests.** `UncheckedRangeTest.anOutlierOutlastsItsRelaysToo` and the three after it, and `OutlierFileTest`. The two older tests now empty the disks, so they still try the earlier fix alone.

On real processes, three coordinators each had both marks in the file while the catalog lacked a majority. After the relays, the coordinators and the catalog had all been killed and started again, each gave an open end for the dead server, and each file was empty.
