# Bug 3520: a relay forgot a profile that it had acknowledged, and never asked again

Found by `KnownMetrics`, in `leeway simulate --seed 7 --series` at commit 3f11c1ab8.

**How it showed.** A server reported for a minute with no profile in the catalog, so it was a holder of nothing.

**Cause.** Its relay had the profile before the server was enrolled. After a fault of some seconds the relay no longer had it, most likely because it had dropped the silent server.
A relay asks a server that it does not know to introduce itself, which also has the profile sent again. But this agent sent a hello by itself first, so it was never asked. The twin in that run was the first suspect.

**Fix.** A relay asks once for an introduction if a run with inputs has reported for three beats without a profile. That covers any way of losing one, and agents of version 12 obey it. The seed then passed at that commit.

**Failed test.** To cut off a server that was not enrolled did not show the bug, probably because its first datagram afterwards was a report.

**Test.** `ProfilesTest.aRelayThatHasLostAnAcknowledgedProfileAsksForItAgain`.

**Cost.** One lookup for each report of a beat.
