# Bug 6601: a spare `skip-witnesses` file stayed, and ended a later wait on old disks

**Found by** an independent test of the mend of [bug 5460](bug-5460-an-old-catalog-was-served-until-a-relay-dialled.md).

**How it showed.** The operator ended a wait by creating the file on each coordinator in turn. The first file cleared both, and the second stayed. After a later rollback it ended the wait at once, and answers went by a replaced revision.

**Cause.** A coordinator deleted the file only when it recorded its clearance, which was before the file came.

**Fix.** A coordinator that is cleared deletes the file whenever it appears. That runs on the thread that saves positions, so a hung `state_dir` does not keep the relays from being told theirs.

**Cost.** Two looks at the folder a second. The file cannot be made ahead of a restart while its coordinator runs.

**Test.** `WitnessesTest.aWaiverThatComesTooLateIsNotKeptForAnotherWait`.
