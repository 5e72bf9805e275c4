# Bug 1616: a server whose reports could not be dated was paged as dead

Found by a sweep of the simulation's seeds.

**How it showed.** `leeway_source_up` was 0, and `or silent` fired, for a server with a wrong clock.

**Cause.** A digest did not tell a report that was set aside from none.

**Fix.** It names the servers whose reports came but could not be used. They are still missing as `source_silent`, but whether they are up is unknown. The simulation no longer excuses a 0 for any report that arrived before the complete digest.

**Test.** `PagesStartOnEvidenceTest.aServerWhoseReportsCannotBeDatedIsNotPagedAsDead`, and `TrueDeadHosts`.

**Cost.** About a byte in each digest. Within a tolerance, such a server now pages nobody. An agent that sends no report at all, for want of the time, is still silent.
