# Bug 2349: the rules on dead servers were clear over some of them

Found by an independent test of the guide on dead servers.

**How it showed.** Both rules stayed clear while a server in the inventory never started. `up == 0` also missed the death of a server that had no exporter.

**Cause.** A server that is not enrolled has no lease to run out, so a tolerance passed over it. One without exporters has no `up`.

**Fix.** No tolerance clears either rule over a server that has been `not_enrolled` for a minute or two. One that is joining takes only seconds.

**What stays.** Paging `up == 0` for a server that had no target was tried and taken out. `dead-servers.test` requires that it does not page, as in Prometheus. The guide had promised too much: such a server needs `leeway_source_up == 0`.

**Test.** `PagesStartOnEvidenceTest.aRuleOnDeadServersIsNotClearWhileAnExpectedOneNeverStarts`.

**Cost.** A server that is listed long before it starts brings `LeewayAlertUnknown`.
