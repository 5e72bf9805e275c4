# Bug 1020: an application that the catalog could not take silenced its zone

**How it showed.** A zone and its annex were full, and one more server kept applying. After a restart of the owner, all the zone's queries were widened for two more leases, though they did not select that server. No answer was wrong.
Found during the fix of bug [916](bug-916-old-application-silences-a-zone.md), by reading, and then shown in the simulation.

**Cause.** A new owner passes on no evidence of a zone while the catalog lacks one of its applications (`OverdueApplications`). It did not ask whether the catalog could ever have it.

**Fix.** Only an application that the owner would propose, as a member or a stand-in, holds the zone back. That also leaves out a duplicate id while the catalog is at version 5.
The queries that do select the server are unavailable, by the fix of [212](bug-212-pending-and-refused-servers.md).

**Test.** `ApplicantsTest.anApplicationThatTheCatalogCannotTakeDoesNotSilenceItsZone`.

**Cost.** None. By reading, an application that the catalog refuses only when it applies it, because the whole roster is full, still holds its zone back for those two leases.
