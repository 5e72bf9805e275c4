# Bug 2118: just after a restart, a firing alert's state was an empty success

Found by an independent test of the clients.

**How it showed.** For up to 0.8 s, `leeway_query_alert_state` was empty, with a 200 and no warning.

**Cause.** The history is empty until the first answers.

**Fix.** A coordinator that has just started replies with a 503 until it has answered every earlier query.

**Test.** `CutOffCoordinatorTest.oneThatHasJustStartedDoesNotSayThatAnAlertHasNoState`.

**Cost.** None.
