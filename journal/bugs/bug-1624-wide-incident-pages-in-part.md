# Bug 1624: in a wide incident only some series have pages

**Open.** An alert on each series pages for at most a few hundred of them, so a route that goes by the labels of the others hears nothing. Add an alert on a `count by` those labels.

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** Only the series that an answer lists get rows (bug 407).

**A failed attempt.** With the coordinator's cut removed, 100 of 130 series still had pages, since a relay lists no more. Longer lists would only move the limit, and an answer of over 1,000 groups is unavailable, which would lose every page.

**Not tried.** Rows could be opened from servers' recalled reports, in turns, as `OwnServers` ends them. Each such row would need its own wait. A query has room for about 6,000 rows in any case.

**Test.** `PagesEndOnEvidenceTest.everySeriesOfAWideIncidentHasAPage`, which is expected to fail.
