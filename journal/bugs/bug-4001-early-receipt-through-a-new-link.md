# Bug 4001: a relay that connects can give a goodbye's receipt early

**Open.** It is what [bug 3701](bug-3700-a-silent-zone-kept-a-server-that-had-left.md) left, and was thought harmless.

**How it showed.** Of 200 seeds of `CrowdedHostTest`, seed 189 had offences of `reported`. A server had its receipt at 25.4 s and stopped, and confirmed answers named it as missing for seven beats, until 39.6 s.

**Cause.** A relay that connects is sent all of its zone's records. A record whose removal is committed and not yet settled is not among them, so the relay takes it for gone, and tells the agent.

**A fix that is not whole.** With [a patch](../patches/withheld-removals.diff), `RosterUpdater.describeAll` withholds such a record. The receipt of seed 189 then comes at 39.8 s, the seed has no offence, and the marked test passes.
But a relay must later be told that the record has gone. By reading, an owner that took the zone after the commit may never do that, and the relay would then list a retired server, which is bug 3702 again. That was not tried.

**Test.** `GoodbyeReceiptTest.norHasItIfItsRelayConnectsAgainMeanwhile` is expected to fail.
