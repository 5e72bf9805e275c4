# Bug 1503: frequent gaps keep a `for` from ever firing

**Open.** An alert with a `for` stays unknown, and pages as `LeewayAlertUnknown`, while its evidence has a gap at least every 10 s. Use a window such as `min_over_time` in place of the `for`.

Found by a review of what the manual admits.

**How it showed.** An alert whose server missed one beat in five stayed unknown.

**Cause.** The last 10 s of a wait must be unbroken, since a condition that fails in just those gaps gives the same evidence.

**Fix.** None yet. It needs what bug 1620 needs. Without the 10 s, that bug was far more frequent ([pages](../pages.md)).

**Test.** `PagesStartOnEvidenceTest.anAlertFiresThoughItsServerIsCutOffForOneBeatInFive`, which is expected to fail.
