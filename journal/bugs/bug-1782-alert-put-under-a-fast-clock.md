# Bug 1782: an alert that was put under a fast clock paged as unknown

Found by an independent test of alerts and pages.

**How it showed.** With the clock right again, `LeewayAlertUnknown` named an alert whose answers were bounded.

**Cause.** `Queries.redate` left out the senders' index of alerts.

**Fix.** It dates that too.

**Test.** `PagesTest.sendersSeeTheNewDateOfAnAlertThatAFastClockPut`.

**Cost.** None.
