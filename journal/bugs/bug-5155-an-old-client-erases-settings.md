# Bug 5155: an older command line erased settings

Found by an independent test of the operator's tools. `leeway settings --retire-after 1h` of 295e4b20d exited with 0, and reset `passing_labels` and `controller_tokens`.

**Cause.** A `PUT` gave its default to each field that it left out.

**Fix.** Such a field keeps its value. The write's key is still made from the request alone, so a retry counts once.

**Cost.** Such a `PUT` reads the catalog first. An older `leeway apply` still writes rules as its own release translated them.

**Test.** `BackupTest.settingsThatAPutLeavesOutKeepTheirValues`.
