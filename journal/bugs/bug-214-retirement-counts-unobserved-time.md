# Bug 214: automatic retirement counted time in which nobody was looking

Found by the review of membership and operations that examined bbc28c73.

**How it showed.** A server was cut off for a few seconds at each end of a long outage of the catalog, and reported in between. It was retired within 10 s of its
last report, although `retire-after` was 10 minutes, and the sum was bounded without it.

**Cause.** `SilenceRetirer` saw beats only while its coordinator was healthy, and kept the start of each silence across the gap.

**Fix.** It observes every beat that closes, whatever the coordinator's health, and acts only when healthy. If it has missed a beat, every silence starts afresh.

**Test.** `SettingsChangeTest.aServerThatReportedWhileTheCatalogWasOutOfReachIsNotRetired`.

**Cost.** A pause of a zone's owner for a beat, or a change of the lease, restarts the wait for that zone's silent servers, as a restart already did.

**Attack.** A review looked for ways to count unobserved time, or to keep a silent server for ever: answers between beats, an unhealthy coordinator, a zone with no digest and a change of the lease. It found none.
