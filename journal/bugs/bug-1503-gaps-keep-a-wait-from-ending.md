# Bug 1503: frequent gaps keep a `for` from ever firing

**Partly open.** An alert on an aggregate with a `for` stays unknown, and pages as `LeewayAlertUnknown`, while its evidence has a gap at least every 10 s. Use a condition on each series, or a window such as `min_over_time` in place of the `for`.

Found by a review of what the manual admits.

**How it showed.** An alert whose server missed one beat in five stayed unknown.

**Cause.** The last 10 s of a wait must be unbroken, since a condition that fails in just those gaps gives the same evidence.

**Fix.** An alert on each series fires once its agent has told that the condition held at every beat of the window ([the design](../gaps-in-a-wait.md)).

**What remains.** A reply counts from the next answer, and a relay asks one agent about 100 series at a time. With every second beat lost, `for 30s` paged after 56 s. With two in four lost and 300 series at fault on one server, those paged after 40 to 62 s.

**Test.** `PagesStartOnEvidenceTest.anAlertFiresThoughItsServerIsCutOffForOneBeatInFive`. `PagesStartOnEvidenceTest.anAggregateFiresThoughItsServerIsCutOffForOneBeatInFive` is expected to fail.

**Cost.** That of bug 1620.
