# Bug 6252: a window's alert was clear for good without a living server

Found by reading, for the mend of [5260](bug-5260-clear-without-seeing.md).

**How it showed.** A server's exporter stayed down. A plain alert tolerates that, but raises `LeewayAlertUnknown`. One on a window over answers raised nothing.

**Cause.** Only the hidden query's answer names the server, and `OverlookedServers` read only alerts.

**Mend.** The sender's snapshot also has the hidden queries of calm alerts, if they lack living servers. Whoever answers a hidden query raises the page for its readers, so it does not matter where those are answered.

**Not taken.** To leave the window unknown would hold its pages open in any fleet that always has a broken exporter.

**Tests.** `OwnAlertsTest.aClearWindowThatLongLacksOneLivingServerIsAnAlert` and `WindowPagesTest.anAlertThatIsClearWithoutALivingServerSaysSo`. On real processes the page came, and named the server.
