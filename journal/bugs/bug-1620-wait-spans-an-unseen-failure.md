# Bug 1620: a long `for` can fire across beats at which its condition failed

Found by a review of what the manual admits.

**How it showed.** In recorded runs, a `for` of over 10 s fired across a dip during a stall.

**Cause.** A beat without evidence pauses the wait. Only the agents saw it, and they were not asked for it later.

**Fix.** An agent remembers when each condition that it judges last failed, and keeps its last 128 reports. An alert on each series asks for the first. Any other evaluates the beats of the gap again from the second. Either is unknown until it is told. A beat that nobody can replay starts the wait again, once, unless its page is open. Later ones are left out, or a long `for` would never fire on a busy cluster. See [the design](../gaps-in-a-wait.md).

**Test.** `PagesStartOnEvidenceTest.anAlertDoesNotFireAcrossADipThatOnlyItsAgentSaw`, `PagesStartOnEvidenceTest.anAggregateDoesNotFireAcrossADipThatOnlyItsAgentSaw`, `WaitsAcrossGapsTest`, `AggregateWaitsAcrossGapsTest` and `PagesStartOnEvidenceTest.anAggregateDoesNotFireAcrossADipEarlyInALongSilence`. For lost beats, `anAggregateDoesNotFireAcrossADipBeforeALongFailureOfItsExporter` and `aServerIsNotPagedAsDeadAcrossAReturnThatOnlyItsRelaySaw`.

**Cost.** After a gap, one round trip to each agent that it lacked, for each waiting term and coordinator. An agent keeps one entry for each series at fault, and up to 4 MB of reports. A lost beat costs a wait the time that it had waited before. A wait that loses beats twice can still span a failure in the second gap.
