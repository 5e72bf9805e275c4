# Bug 1304: a restore undid the labels of a server whose new key was made for its id

Found by a test of the operator's tools, with real processes.

**How it showed.** After a backup, a server was reinstalled with another team and a token for its id. The restore put the old team over its live entry, and that team's sum was bounded at 200 for a true 100, for a beat.

**Cause.** The fix of 1062 took any server whose key differs from the backup's for a possible impostor. But a key without a salt comes from an operator, and is always believed.

**Fix.** A restore replaces only an entry whose key has a salt, and another than the backup's.

**Test.** `ChangedServersTest.aRestoreLeavesAServerItsLabelsIfItsNewKeyWasMadeForItsIdAlone`. `FleetTest`'s server that a restore shuts out had no salt, and now has one.

**Cost.** None.

**The first case again.** Three restores changed no answer.
