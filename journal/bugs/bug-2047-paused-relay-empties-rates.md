# Bug 2047: a pause of a relay's machine makes its agents' rates unknown

**Open.** If a relay's machine is paused with its clocks, even for 0.1 s, its healthy agents' rates can be `warming_up` for some seconds, and again one window later. Run relays on machines that are not paused for snapshots or migrations.

Found by an independent test of the fixes of the agent.

**How it showed.** After pauses of 0.1 to 0.3 s, a rate over 40 s lacked healthy servers, and did again for 14 s one window later.

**Cause.** Probably the relay tells a wrong time until it next hears from a coordinator. `ClockSlips`, from the fix of 1804, takes such an error and its correction for two slips of the agent's own clock, and distrusts a window that has an end near them.

**Test.** `ReportedSeriesTest.aRateStaysKnownAfterARelayHasBrieflyToldAWrongTime`, which is expected to fail.
