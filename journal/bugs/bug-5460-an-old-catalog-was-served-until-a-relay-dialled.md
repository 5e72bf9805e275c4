# Bugs 5460 and 6100: an old catalog was served until a witness dialled, and witnesses learned of a write too late

**Found by** a reading of the journal. An independent test of the disks showed 5460.

**How it showed.** The catalog and the coordinator's `state_dir` went back to a snapshot, while the one relay that had seen later writes was out of reach. The coordinator gave a usable answer by a replaced revision, and acknowledged a put (5460).
A write that was acknowledged in the last 0.1 s before a rollback could be in no `state_dir` (6100).

**Cause.** A coordinator never waited for witnesses, since it could not tell a slow one from one that was gone. Its position was saved in the background.

**Fix.** A coordinator that starts confirms nothing until it is cleared (`Clearance`). Old disks begin a new epoch, so one that is cleared records that in each epoch, which clears the others at once.
Otherwise it takes a relay or a peer whose position the catalog has, or a relay of every zone, or the operator's file. A client's write is acknowledged only once the position is in the `state_dir`.

**Options that were not taken.** To wait for every zone at each start would stop a lone coordinator for any dead zone. A limit on the wait would only move the fault.

**Cost.** Each start takes up to 0.1 s more. After a restart of everything, a zone with servers and no running relay keeps the whole cluster from serving until the operator acts.
A client's write takes one more synced file, which writes share. A disk that takes over 0.5 s is not waited for.

**What is left.** The first witness clears the catalog, though a later one may know more. A zone counts as heard by either relay. An agent's enrolment does not wait for the `state_dir`.

**Tests.** `WitnessesTest.afterEverythingHasRestartedItServesOnlyOnceEachZoneIsHeardOrWaived` and `theStateDirKnowsOfAWriteBeforeItsClientDoes`.
