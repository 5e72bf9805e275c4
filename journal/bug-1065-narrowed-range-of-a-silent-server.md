# Bug 1065: a new or narrower range was assumed of a server that had been silent since before it

Found by two testers, of alerts and of the core, with real processes.

**How it showed.** A server's series was at 9,000 and paged, and the server was paused. The metric was declared with a maximum of 1,000. The answer's interval then ended at 1,000, and the page was resolved. A gauge went the same way if its relay had been replaced since the server fell silent.

**Cause.** A value is compared with the range that is in force when it is heard. Only a relay that had itself heard a gauge compared it again ([207](bug-207-forgotten-outliers.md)).

**Fix.** A declaration marks every enrolled source as unchecked, on each side that it narrows. A missing member is open on such a side. The zone's owner clears the mark once it has heard the source under the new range.

**Tests.** `narrowed-range.test` and `OutlierTest.norIsOneWhoseValueNoRelayRemembers`.

**Cost.** A server that has been missing since a range was declared or narrowed is open on that side until it is heard or retired, even if its last value was inside. So is one that goes missing in the beat or two before its mark is cleared. Each such declaration costs one write for every 300 sources. Version 6 has two more marks for each metric.

**Changed checks.** `OwnRanges` allows those open ends (`NarrowedRanges`), and a test that wanted the narrower range of a server that was last heard inside now wants an open end.
