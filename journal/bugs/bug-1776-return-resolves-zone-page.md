# Bug 1776: a coordinator that returned from a cut resolved `LeewayZoneSilent`

Found by an independent test of alerts and pages.

**How it showed.** The page was resolved for up to a minute, with the zone still silent.

**Cause.** Unconfirmed answers, which name no zone, were taken for evidence.

**Fix.** A zone stays dark until it is heard, or every alert is answered without lacking it. The time of a coordinator's own problem counts for no other cause.

**Test.** `OwnAlertsTest.aCoordinatorThatWasCutOffGoesOnWithWhatItHadRaised`.

**Cost.** A zone that falls silent during a cut is paged a minute after the cut ends.
