# Bug 1758: maintenance of a job's only server paged

Found by an independent test of a team's first week.

**How it showed.** `absent(up{job="nginx"})` fired, and an alert on that server's series raised `LeewayAlertUnknown`.

**Cause.** A server in maintenance is no member, so its series seemed not to exist.

**Fix.** If the series of an `absent` go just as some servers enter maintenance, `RestingHolders` makes them unknown until it ends. `PlannedAbsences` holds back `LeewayAlertUnknown` for an alert that lost its data at such a moment. A maintenance that began at another time excuses nothing, since a large fleet always has one. A coordinator that starts during the maintenance has not seen the series go, so `absent` fires then (bug 2030).

**Test.** `absent-in-maintenance.test`, and `OwnAlertsTest`.

**Cost.** Series that vanish just as an unrelated maintenance begins were reported only when it ended, until [bug 2735](bug-2735-bystanders-maintenance-holds-back-absent.md).
