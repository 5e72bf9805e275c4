# Bug 3540: over 500 series of one server page nobody if the condition also needs an aggregate

It is open, and is what is left of bugs [3060](bug-3060-wide-incident-of-a-mixed-condition.md) and [3301](bug-3301-over-500-at-fault-on-one-server.md). `is_down == 1 and on() sum(is_down) > 5` raises only `LeewayAlertUnknown` for a proxy with 600 origins down.

Long labels bring it on sooner. With real agents, 200 series of about 220 characters each were enough, and Prometheus paged for all of them.

**Cause.** Such a condition's series are keys of an ordinary aggregate, so the server is missing from it. Its agent could give them when asked, but a verdict needs the rest of the formula at the same beat, and at each beat of a `for`.

**Options.** The series could be added to a beat as a forgotten sender's are. That would serve a rule without a wait, if every part of the list were of one beat, which it is not. Nothing was built.

**Test.** `WideIncidentsTest.aProxyWith600OriginsDownPagesUnderAConditionThatAlsoNeedsAnAggregate`, which is expected to fail.
