# Bug 2349: the rules on dead servers are clear over some of them

**Open.** An expected server that never starts is passed over by the tolerance of both rules on dead servers, and `up == 0` misses a server that has no exporter. Use `leeway_source_up == 0` with no tolerance, and route `LeewayAlertUnknown`.

Found by an independent test of the guide on dead servers.

**Cause.** A server that is not enrolled has no lease to run out, so it is merely missing. One without exporters has no `up`. No fix has been tried: each server that joins is missing in the same way for a while.

**Test.** `PagesStartOnEvidenceTest.aRuleOnDeadServersIsNotClearWhileAnExpectedOneNeverStarts` is expected to fail.
