# Bug 5357: a delayed hello enrolled a server again

Found by an independent test of agents and relays. A server retired and stopped, and a hello from its start arrived 20 s later. It was on the roster again, and silent for good.

**Cause.** `HeardRuns` forgot an ended run after three leases, and dated every message by its arrival.

**Fix.** A relay keeps the agent's own time of each run's latest message (`LastWord`), for the last 40,000 runs that it has dropped too. An earlier message of an ended run is ignored. That covers a retirement by an operator and a restart as well as a goodbye, and what a standby passes on.

Refusing such a run for good would leave out a machine that is restored from a snapshot, whose clock has gone back. So earlier messages that keep coming for a lease count again.

**Cost.** Such a machine is heard a lease later. A relay that has restarted has forgotten the runs, but with security on it has lost their sessions too.

**Test.** `HeardRunsTest.aDelayedHelloDoesNotBringBackARunThatHasLeft`.
