# Bug 1771: a crash loop never paged, not even as unknown

**Partly open.** An alert with a `for` on an exporter that keeps failing gets `LeewayAlertUnknown`, but no page of its own. Give rules for crash loops no `for`.

Found by an independent test of alerts and pages.

**How it showed.** `changes(process_start_time_seconds[2m]) > 2 for 20s` swung between unknown and clear, for a service that was down 7 s in 12.

**Cause.** Once a wait had run out of pauses, the next beat without its server counted as a failure.

**Fix.** Such a beat only pauses, for one `for` after the condition last held. To do so for as long as the row waits was rejected, since one death in a wait would then page as unknown.

**Test.** `PagesStartOnEvidenceTest.anAlertWhoseExporterKeepsFailingIsNeverClearWhileItHoldsWheneverItIsRead`. `PagesStartOnEvidenceTest.anAlertWhoseExporterKeepsFailingPages` is expected to fail.

**Why the rest stays.** Neither asking the agent nor replaying its reports, which mended bug 1503, makes that test pass: the agent has no reading while its exporter is down. Nobody saw those beats, so to fire across them is bug 1620. For `changes` alone, a window with gaps could give a lower limit. That has not been built.

**Cost.** None.
