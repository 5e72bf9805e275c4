# Bug 1857: a renamed file doubled its pages

Found by an independent test of the operator's tools.

**How it showed.** Its old recording rules also went on deciding alerts.

**Cause.** Only a file of the same base name was taken to have moved.

**Fix.** A file that has vanished from the same folder, and most of whose rules the command has, is taken as renamed if one rule is unchanged. Names alone were tried first, and an independent test of the fix lost another team's alert that way (2004). The check for moved files also holds when `--name` is a path. A file that is both renamed and moved still passes for a new one.

**Test.** `ApplyRulesTest.aRenamedFileKeepsItsIdsAndItsOldRecordingRulesGo`.

**Cost.** None.
