# Bug 1101: a restore hid a server that had been reinstalled with other labels

Found by a test of the fix of [1062](bug-1062-restore-undoes-labels.md), with real processes.

**How it showed.** After a backup, a server joined anew with another key and another team. The restore gave it its old key and team, and the sum of its new team was bounded at 200 for a true 300.

**Cause.** The backup's key must win ([512](bug-512-keys-outlast-a-rotation.md)), so the server counts as a twin. But a twin with another key got no stand-in under its own labels.

**Fix.** The restore gives the entry that it replaces a twin's stand-in in the same command, if its labels or limits differ. That stays however long the server is silent, until the source is heard alone or is retired.
A server that first calls after the restore gets one too, since the active relay now passes on the hellos of other keys as those of twins.

**Tests.** `FleetTest.aServerWhoseKeyARestoreShutsOutIsMissedUnderItsOwnLabels` and `SourceTableTest.anAgentWithAnotherKeyIsATwinThatNeedsAStandInIfItsLabelsDiffer`.

**Cost.** A thief with another key for an id can widen the queries of the labels that it claims, within its zone's pins, as a twin with the same key can.

**Test today.** [Runs](../who-counts.md) have replaced stand-ins and applications, and their tests. The nearest are `FleetTest.aRestoreReplacesTheRecordOfAServerWithAnotherKey` and `JoinTest.aServerThatARestoreGivesAnEarlierKeyIsMissingUntilItIsRetired`.
