# Bugs 5005 and 5058: with over 500 queries, a cut-off region did not page for its windows

**Found by** a recorder of requests, and an independent test of regions.

**Symptom.** Inside a cut, every plain alert paged, and a third to two thirds of those on windows did not.

**Cause.** Such an alert's only term selects nobody, so `AnsweredQueries` found no member of it in the region.

**Mend.** A coordinator that is cut off also answers each alert whose hidden queries have members in its zones, and those hidden queries.

**Cost.** It answers more while it is cut off. The ids are worked out once for each revision.

**Test.** `CutRegionTest.alertsOnWindowsPageInsideThoughTheQueriesAreShared`.
