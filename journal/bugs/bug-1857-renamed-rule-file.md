# Bug 1857: a renamed file doubled its pages

Found by an independent test of the operator's tools.

**How it showed.** Its old recording rules also went on deciding alerts.

**Cause.** Only a file of the same base name was taken to have moved.

**Fix.** A file that has vanished from the same folder is taken as renamed if the command has all its rules unchanged. A lesser likeness is refused (2003, 2004). Names alone were tried first, and then names with one unchanged rule, and both lost another team's alert. The check for moved files also holds when `--name` is a path.

**Test.** `ApplyRulesTest.aRenamedFileKeepsItsIdsAndItsOldRecordingRulesGo`.

**Cost.** None.
