# Bug 1771: a crash loop never paged, not even as unknown

Found by an independent test of alerts and pages.

**How it showed.** `changes(process_start_time_seconds[2m]) > 2 for 20s` swung between unknown and clear, for a service that was down 7 s in 12.

**Cause.** Once a wait had run out of pauses, the next beat without its server counted as a failure.

**First fix.** Such a beat only pauses, for one `for` after the condition last held. To do so for as long as the row waits was rejected, since one death in a wait would then page as unknown.

The rule then got `LeewayAlertUnknown`, but no page of its own. A wait could be paused only for its own length in all, and needed 10 s without a pause.

**Fix.** Those two limits guard against failures that nobody saw. A beat of which the agent says that it had no sample has none to hide, so [it only pauses the wait](../gaps-in-a-wait.md#a-missing-sample-differs-from-a-lost-one).

**Test.** In `PagesStartOnEvidenceTest`, `anAlertWhoseExporterKeepsFailingPages`, `anAggregateWhoseExporterKeepsFailingPagesOnceItHasHeldForItsWait` and `theMinutesOfAnHourlyJobDoNotAddUpToAPage`.

**Cost.** A condition that holds whenever it is sampled pages, even if it would have failed in between. An aggregate that fails over the members that did report still starts again.
