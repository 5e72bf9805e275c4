# Bug 2786: maintenance raised `LeewayAlertUnknown`, or paged, for a rule with a `for` of over 30 s

Found by an independent test of `absent` and maintenance, with real processes. It is the rest of [bug 1758](bug-1758-maintenance-pages.md).

**How it showed.** A series' only server was in maintenance. An `absent` with `for: 36s` raised the warning, and one with `for: 2s` did not. Once the relay and the coordinator had restarted, with the server switched off, the first rule itself paged.

**Cause.** A maintenance excused an alert only if it began within 30 s of when the alert became unknown. But an alert stays clear until its `for` has run. For the same reason, the catalog got no record of the holder.

**Fix.** `PlannedAbsences` also accepts a maintenance that began one `for` earlier.

**Test.** `OwnAlertsTest.aMaintenanceExcusesAnAlertThatBecomesUnknownAsItsWaitEnds`.

**Cost.** An unrelated maintenance that begins at that moment hides the warning too. Such rules now have a record in the catalog, so the rest of [bug 2762](bug-2762-retired-holder-in-a-shared-window.md) can affect them. There is still no record before the `for` has run.
