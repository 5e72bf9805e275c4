# Bug 1503: frequent gaps kept a `for` from ever firing

Found by a review of what the manual admits.

**How it showed.** An alert whose server missed one beat in five stayed unknown.

**Cause.** The last 10 s of a wait must be unbroken, since a condition that fails in just those gaps gives the same evidence.

**Fix.** An alert fires once its agents have told that the condition held at every beat of the window ([the design](../gaps-in-a-wait.md)). The gaps that they cannot tell of are what remains of bugs 1620 and 1771.

**Test.** `PagesStartOnEvidenceTest.anAlertFiresThoughItsServerIsCutOffForOneBeatInFive`, `PagesStartOnEvidenceTest.anAggregateFiresThoughItsServerIsCutOffForOneBeatInFive` and `AggregateWaitsAcrossGapsTest.itFiresThoughAZoneStallsAtEveryFifthBeat`.

**Cost.** That of bug 1620. A reply counts from the next answer, and a relay asks one agent about 100 series at a time. With every second beat lost, `for 30s` on each series paged after 56 s. With two in four lost and 300 series at fault on one server, those paged after 40 to 62 s.
