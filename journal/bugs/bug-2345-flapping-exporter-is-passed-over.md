# Bug 2345: a tolerance passed for ever over a server whose exporter flapped

Shown on real processes by an independent test of alerts.

**How it showed.** An exporter was down for 8 s in every 30, so no window of 30 s ever filled. Its rules were clear, and nobody was told.

**Cause.** `Unjudged` followed only an unbroken `value_unknown`. This server alternated between that and `warming_up`.

**Fix.** From a server's third failure with no value in between, no tolerance clears an alert on each series, or on a `max` or a `min`, until that server has a value. Two failures do not count, since a deploy and its rollback make them.

The same goes for any other aggregate if over a quarter of its members fail so. Otherwise its verdict is of those that reported, but `OverlookedServers` follows each living server that a clear alert lacks. Once one has given no value for two windows, the alert's `for` and two minutes, `LeewayAlertUnknown` names the alert and its missing servers. That covers every aggregate of a rule, and an exporter that stays down.

**What was rejected.** Making every sum unknown. One crash loop among 60,000 servers would then keep every alert on a fleet's ratio unknown, and its page open.

**Tests.** `tolerance-of-a-flapping-exporter.test`, `QueryScriptsTest.aMaxIsNotClearOverAFlappingExporter`, `aSumIsNotClearOverAFlappingExporter` and `OwnAlertsTest.aClearSumThatLongLacksOneLivingServerIsAnAlert`.

**Cost.** After three quick restarts of an exporter, such an alert is unknown for one window. Other servers' pages still start and end, but the page of a `max` or a `min` waits for that server. A fleet in which some exporter is always broken always has that one warning, until such servers are put in maintenance. A restart of the coordinator starts the wait again.
