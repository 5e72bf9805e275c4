# Bug 5360: a server that got no replies was left out

Found by an independent test of agents and relays. A firewall dropped the relays' replies to a new server. `sum(load)` was bounded at 10 for a true 510, for as long as that lasted.

**Cause.** `AuthenticatedChannel` answered an authentic packet of an unknown session with a challenge, and told the relay nothing. The simulation has no keys, so it never saw this.

**Fix.** A challenged hello whose number is new to `ReplayCache` goes to `HeardRuns.onChallenged`. Its run is listed as `UNANSWERED`, like one with no key: it is missing, is never enrolled, and is forgotten after two leases of silence. One that goes on for half a lease beside another run of its id is a twin.

Passing it on as a plain request for a key would have been wrong. A running agent that greets a restarted standby is challenged too, and the active relay would have taken it for a second server. So the run's own number travels with it, and a run that is known adds nothing.

**Cost.** A replayed hello of an earlier run has its server missed for two leases. [SECURITY](../../SECURITY.md) says so.

**Tests.** `PacketCodecTest.eachHelloOfAnAgentThatGetsNoRepliesIsToldOfOnce` and `HeardRunsTest.aRunWithNoSessionIsMissedWhileItGreetsAndIsNeverClaimed`.
