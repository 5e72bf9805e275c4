# Bug 1774: with `keep_firing_for`, a restarted coordinator skipped the `for`

Found by an independent test of alerts and pages.

**How it showed.** After a dip it said firing, at instants at which another said clear.

**Cause.** A kept page opens again as soon as its condition holds, and any open row was taken for a finished wait.

**Fix.** Such a row keeps a record of its wait until the alert fires. Only an open row without one is a finished wait. No stored field is new.

**Test.** `AlertHistoryTest.aPageThatIsOnlyKeptOpenIsNoFinishedWait`.

**Cost.** After a restart such an alert is unknown for one `for`, while its page stays open.
