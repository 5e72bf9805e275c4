# Bug 1150: selectors by `instance` missed a server's stand-in

**How it showed.** Found by a test of the fix of bug 1071, with real processes. An enrolled server got a mistake in a pinned label. `sum(m{instance=~"s0|s2"})` was bounded at 100 for a true 1000, and a firing alert cleared.
If the same configuration lacked a gauge, that gauge's sums were bounded without the server, even after the label was corrected.

**Cause.** A stand-in's labels `id` and `instance` were its own id. That was so for every kind of stand-in, but the fix of 1071 also took out the server's entry, and with it the record of the server's metrics.

**Fix.** Those two labels of a stand-in are its server's id, and a server's own alert waits while its stand-in is missing. A server and the stand-in for its refused new labels pass their metrics on to each other.

**Test.** `FleetTest.aStandInIsSelectedByItsServersId`, for each kind, and `aServerKeepsItsGaugesThroughARefusalOfItsLabels`. Both fail without the fix. The wait of a server's own alert has no test of its own yet.

**Cost.** While an id is claimed twice, the queries that select or group by it miss the second claimant, though the first still counts. A stand-in can no longer be selected by its own id.

## Long ids, and zones with an `@`

Found by reading, during the fix above. A stand-in's id was a hash if the server's id and the zone's name were together over about 88 bytes, and could not be split if the zone's name had an `@`. Neither fix then applied.

**Fix.** A stand-in's id may now have up to 420 bytes, so it is never a hash, and `%`, `@` and `~` in the zone's name are escaped as in a URL. That also keeps the zone `a~2` from sharing an id with the second twin of zone `a`.

**Test.** `StandInIdsTest` fails without the fix, and `BackupTest.aStandInWithALongIdIsRestoredAndCanBeRetired` covers the API.

**Attacked.** No agent or relay can apply with so long an id. A catalog of version 5, whose older coordinators could not read one, refuses it in an inventory or a backup. A relay of version 5 puts no limit on the ids in its assignment (by reading).

**Cost.** Clients can meet a source id of over 100 bytes.

**Test today.** [Runs](../who-counts.md) have replaced stand-ins and applications, and their tests. The nearest is `SharedIdTest.aClaimantIsMissedUnderItsLatestLabels`.
