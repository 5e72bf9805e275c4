# Bug 1503: frequent gaps keep a `for` from ever firing

**Partly open.** An alert on an aggregate with a `for` stays unknown, and pages as `LeewayAlertUnknown`, while its evidence has a gap at least every 10 s. Use a condition on each series, or a window such as `min_over_time` in place of the `for`.

Found by a review of what the manual admits.

**How it showed.** An alert whose server missed one beat in five stayed unknown.

**Cause.** The last 10 s of a wait must be unbroken, since a condition that fails in just those gaps gives the same evidence.

**Fix.** An alert on each series fires once its agent has told that the condition held at every beat of the window ([the design](../gaps-in-a-wait.md)).

**Test.** `PagesStartOnEvidenceTest.anAlertFiresThoughItsServerIsCutOffForOneBeatInFive`. `PagesStartOnEvidenceTest.anAggregateFiresThoughItsServerIsCutOffForOneBeatInFive` is expected to fail.

**Cost.** That of bug 1620.
