# Bug 110: alerts overwrote and deleted a query named `servers-of:ID`

Found by the reviews of alerts and clients and of membership and operations that examined bbc28c73.

**How it showed.** A user's query of that name was replaced when the alert `ID` fired, and deleted a minute after it ended. The coordinators' own rankings also kept a restore that had broken off from being run again.

**Cause.** Users and alerts shared one space of ids, and a restore took the rankings for a user's queries.

**Fix.** The API refuses to put an id with the prefix. A user's query that already has such an id is never replaced, and its alert goes without a ranking. Backups leave the rankings out, and a restore overlooks them.

**The attack** found three gaps, which are mended. Only the coordinator's own copy of the catalog guarded a user's query, so the catalog now refuses the ranking itself. A restore that was run again skipped a user's query whose id
a ranking had taken meanwhile. And the bound of a user's older query with the prefix could not be changed.

**Cost.** No new query can have the prefix.

**Tests.** `BackupTest.theCoordinatorsOwnRankingsAreNoPartOfIt`, `aUsersOlderQueryWithAReservedIdCanStillBeChanged`, `ServerRankingsTest`, and two in `WriteOrderTest`.

**A second attack** found that the catalog guarded only against the put of a ranking. A coordinator's late deletion of one removed a user's query that a restore had put in its place.
The catalog now refuses that too: `WriteOrderTest.aLateRemovalOfARankingSparesTheUsersQueryThatHasTakenItsPlace`.

**A third attack**, by reading, found nothing. A user's own delete is always checked, so it is never taken for a coordinator's, and the rankings of bbc28c73 have the same owner, so they are still removed.
