# Bug 870: a coordinator logged a failure if a server joined while a peer's partial was late

Found by the simulation.

**How it showed.** About one new seed in a hundred of `simulate --large` ended with `the counted and the absent are not the members of ...`. No answer was wrong.
A real coordinator would log that as a failure, and skip one term's tuning for that instant.

**Cause.** Where coordinators share the queries, a term's home sends its merged summary to the other owners. One that lacked a zone's partial took the summary only if every member had reported,
since nobody then had to be named. Since the fix of [212](bug-212-pending-and-refused-servers.md), a joining server is missing even then. So the zone was added as absent, although the summary counted it.

**Fix.** Such a summary is passed over while the term has a joining server, as is any other that is of different zones. No answer is made from it.

**Test.** `SharingTest.aServerJoinsWhileOnlyTheHomeHearsAnOwnerInTime`.

**Cost.** None beyond the tuning that the failure also skipped.

**Attack.** A review, by reading, found no other use of a peer's summary. One that is taken now lists exactly the members of the covered zones, or is of a term that lacks nobody.

A further review, by reading only, found no feedback that fits and is now passed over, except while a server joins.
