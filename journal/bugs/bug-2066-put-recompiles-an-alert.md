# Bug 2066: putting an alert again could compile it into another query

Found by an independent check of a record against the promises.

**How it showed.** `max by (instance) (m) > 500` was put before `m` was declared, and again afterwards. It then had a group for each server,
and past 1,000 servers it was unknown.

**Cause.** Whether an alert lists only its offenders was chosen anew at each put.

**Fix.** A query that replaces one of the same metrics goes on listing its offenders.

**Test.** `RepeatedPutsTest.anAlertKeepsItsFormOnceItsMetricIsDeclared`.

**Cost.** To get a group for each server, such an alert must be deleted first.
