# Bug 1620: a long `for` can fire across beats at which its condition failed

**Partly open.** A `for` of over 10 s can still fire across a failure during a gap that agents cannot replay, as when the waiting aggregates together lack over 8,000 readings of a beat (100 averages of 60 servers do), or the wait is paused for four minutes by anything but one silence of its servers, or the alert is on `leeway_source_up`. Such an answer has `alert_on: reported`, so a program that needs every beat should act only on `all`.

Found by a review of what the manual admits.

**How it showed.** In recorded runs, a `for` of over 10 s fired across a dip during a stall.

**Cause.** A beat without evidence pauses the wait. Only the agents saw it, and they were not asked for it later.

**Fix.** An agent remembers when each condition that it judges last failed, and keeps its last 128 reports. An alert on each series asks for the first. Any other evaluates the beats of the gap again from the second. Either is unknown until it is told. If members are silent until their agents have forgotten a beat, that beat breaks an aggregate's wait, unless its page is open. See [the design](../gaps-in-a-wait.md).

**Test.** `PagesStartOnEvidenceTest.anAlertDoesNotFireAcrossADipThatOnlyItsAgentSaw`, `PagesStartOnEvidenceTest.anAggregateDoesNotFireAcrossADipThatOnlyItsAgentSaw`, `WaitsAcrossGapsTest`, `AggregateWaitsAcrossGapsTest` and `PagesStartOnEvidenceTest.anAggregateDoesNotFireAcrossADipEarlyInALongSilence`. `anAggregateDoesNotFireAcrossADipBeforeALongFailureOfItsExporter` is expected to fail.

**Cost.** After a gap, one round trip to each agent that it lacked, for each waiting term and coordinator. An agent keeps one entry for each series at fault, and up to 4 MB of reports. A silence of four minutes costs an aggregate the time that it had waited before.
