# Bug 2344: a coordinator that restarts during a maintenance fires that server's `absent`

**Open.** If a coordinator restarts while the only server with some series is in maintenance, their `absent` pages. Silence that rule in Alertmanager, or restart coordinators outside the window.

Shown on real processes by an independent test of alerts.

**Cause.** `RestingHolders` is only in each coordinator's memory.

**Fix.** None has been tried. To suspect every server in maintenance would hide a true absence behind any unrelated window. Relays would have to be asked about servers that are no members.

**Test.** `QueryScriptsTest.anAbsentStaysUnknownThroughARestartInMaintenance`, which is expected to fail.
