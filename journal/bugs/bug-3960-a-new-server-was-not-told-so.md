# Bug 3960: a new server was not told that it was new

**How it showed.** `testing/prometheus/rules.py` failed in four runs of thirteen, with a `LeewayAlertUnknown` of one second as a stopped exporter came back.

**A wrong guess.** The exporter is down for 21 s, and the test raises that alert after 20, so we took the test to be at fault, and wrote one that required the alert after a longer outage.
It failed six times of six, since one missing server is tolerated. Watching the rule's answers then showed that in the bad runs another, healthy server was `warming_up` for its whole window of five minutes,
though the rule allows partial windows. The failed exporter was the second missing member. The test was right, and is unchanged but for its message.

**Cause.** A run counted as its id's first only if the active relay had heard it while it knew of no record. But a relay that becomes active also claims the runs that it heard before, and the record comes 40 to 100 ms later.
An agent that took longer to reply was never told. That needs agents that start before their relay is served, as at a first installation or a change of relays.

**Fix.** The active relay notes that a run has no record when it claims it, too. It also tells a run that it is first at its hello, since it may have had no state for the source when the record came.

**Tests.** `HeardRunsTest` and `WindowsAcrossRestartsTest` fail without the first half. Only real processes showed the second: with one agent paused while its relay became active, three runs of three lacked it before, and none after.
