# Bug 1624: in a wide incident only some series have pages

**Open.** An alert on each series pages for at most a few hundred of them, so a route that goes by the labels of the others hears nothing. Add an alert on a `count by` those labels.

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** Only the series that an answer lists get rows (bug 407).

**Fix.** None yet.

**Test.** `PagesEndOnEvidenceTest.everySeriesOfAWideIncidentHasAPage`, which is expected to fail.
