# Bug 1065: a new or narrower range was assumed of a server that had been silent since before it

Found by two tests, of alerts and of the core, with real processes.

**How it showed.** A server's series was at 9,000 and paged, and the server was paused. The metric was declared with a maximum of 1,000. The answer's interval then ended at 1,000, and the page was resolved. A gauge went the same way if its relay had been replaced since the server fell silent.

**Cause.** A value is compared with the range that is in force when it is heard. Only a relay that had itself heard a gauge compared it again ([207](bug-207-forgotten-outliers.md)).

**Fix.** A declaration marks every enrolled source as unchecked, on each side that it narrows. A missing member is open on such a side. The zone's owner clears the mark once it has heard the source under the new range, or the relay has compared the gauge's last value with it.

**Tests.** `narrowed-range.test` and `OutlierTest.norIsOneWhoseValueNoRelayRemembers`.

**Cost.** A server that has been missing since a range was declared or narrowed is open on that side until it is heard or retired, unless its relay remembers a gauge that was inside. So is one that goes missing in the beat or two before its mark is cleared. In queries of series the mark stays until all that they ask of that metric is known, which can take as long as their longest window. Each such declaration costs one write for every 300 sources. Version 6 has four more marks for each metric, and a digest names the silent sources whose last values were compared.

**Changed checks.** `OwnRanges` allows those open ends (`NarrowedRanges`), and `SeriesPathTest`, which wanted a new range to be assumed of a dead server's series, now wants that only after it has been heard again.

**Attack.** An independent test showed that a gauge's remembered last value also vouched for its windows, so that a page of `max_over_time` was resolved. Queries of series now have two marks of their own, which only a report clears. The test also showed that an unknown value of another metric kept a server unchecked, which it no longer does (`narrowed-range-of-a-window.test`). The first cases no longer show the bug.

**A second attack** showed the same of the gauge's present value, when the server returned and its window was still unknown. Those marks now stay until every value of that metric is known.
