# Bug 1844: a goodbye never counted if its agent had restarted in the same outage

Found by an independent test of membership and clocks, with real processes.

**How it showed.** While its site was cut off, an agent crashed, ran again and said goodbye. It stayed a missing member.

**Cause.** A run could succeed the recorded one only if it was heard after the relay began to serve. One that has left is never heard again.

**Fix.** A run that has left succeeds a recorded run that the same relay last heard before it, once that has stayed silent for two leases of serving.

**Test.** `ReturningRelayTest.aGoodbyeCountsThoughItsAgentRestartedInTheSameOutage`.

**Cost.** None is known.
