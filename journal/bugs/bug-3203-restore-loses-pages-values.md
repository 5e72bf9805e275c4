# Bug 3203: a restore took the values from the pages of a wide incident

Found by an independent test of [wide incidents](../wide-incidents.md), with real processes. No release had it.

**How it showed.** After a restore, 336 of 503 pages had no annotation `value`.

**Cause.** Only its row has the value of a series that no answer lists, and a backup left that out.

**Fix.** A backup's page has an optional `value`.

**Test.** `RandomBackupsTest.openPagesAreBackBeforeTheirQueryAndASecondRestoreReopensNone`, whose pages now have values.
