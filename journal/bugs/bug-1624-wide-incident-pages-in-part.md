# Bug 1624: in a wide incident only some series have pages

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** Only the series that an answer lists get rows (bug 407).

**A failed attempt.** With the coordinator's cut removed, 100 of 130 series still had pages, since a relay lists no more. Longer lists would only move the limit, and an answer of over 1,000 groups is unavailable, which would lose every page.

**A second attempt.** Opening rows from servers' recalled reports gave all 130 series pages, for an alert with no `for`. It was not kept. It recalled every member at every beat of an incident, which relays are spared so that they can report. And it did nothing for an alert with a `for`, where 200 of 300 series had pages, since each row needs its own wait. Recalling in turns was not tried. A query has room for about 6,000 rows in any case.

**Fix.** Each zone's owner reads the rest in turns. See [wide incidents](../wide-incidents.md).

**Tests.** `WideIncidentsTest`, and `PagesEndOnEvidenceTest.everySeriesOfAWideIncidentHasAPage`, which failed before.
