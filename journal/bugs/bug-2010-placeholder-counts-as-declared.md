# Bug 2010: a query of the name `__deleted` changed its stored text in a restore

Found by the test of random backups, once it drew other commands.

**Cause.** The placeholder of a deleted metric has that name, and counted as a declaration. A restored catalog has no placeholders.

**Fix.** `Queries.areDeclared` passes over the placeholder.

**Test.** `RandomBackupsTest.aBackupRestoresToTheSameState`, whose seed 4 fails without the fix.

**Cost.** A stored query of that name is now always one of series.
