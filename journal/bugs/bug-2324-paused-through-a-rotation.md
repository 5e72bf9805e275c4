# Bug 2324: a server that was paused through a rotation stayed silent for minutes

Found by an independent test of the operator's tools, with real processes.

**How it showed.** An agent was paused from after `add` until after `drop`. It was still missing 48 s after it resumed, and logged nothing.

**Cause.** It sealed with the dropped key, but could still open its relay's datagrams. So it saw no trouble, and waited up to five minutes for its next check of the key.

**Fix.** `ConnectionMonitor` asks the relays at once after a pause.

**Test.** `ConnectionMonitorTest.aPauseEndsTheRestBetweenChecksOfTheKey`.

**Cost.** One request to each relay after a pause of over 4 s.
