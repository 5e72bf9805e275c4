# Bug 2732: an edit paged an `absent` in maintenance, after the zone's relays had restarted

Found by an independent test of restarts and restores, with real processes.

**How it showed.** During a server's maintenance, its zone's relays were restarted one at a time, and a threshold and a `for` were then applied. Both edited rules paged.

**Cause.** The catalog drops its record of the holder at any edit, and the fix of [bug 2531](bug-2531-edit-in-maintenance-fires-absent.md) relies on the relay's memory.

**Fix.** Coordinators write the record again if the alert still tests the absence of the same series (`AbsenceRecords`). A new revision reads it until the relays have replied.

**Not chosen.** For the catalog to keep the record would change the effect of a stored command, and so need a new stored version.

**Test.** `QueryScriptsTest.anAbsentStaysUnknownThroughAnEditAfterARestartOfRelays` failed before.

**Cost.** One small write by each coordinator at such an edit.
