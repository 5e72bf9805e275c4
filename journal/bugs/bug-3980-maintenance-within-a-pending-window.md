# Bug 3980: a maintenance window was acknowledged while a region still counted its server

**Symptom.** During a cut, a window of ten minutes for a server inside was pending. A second one of five minutes for the same server got a 200, and so did its extension. The region went on
giving bounded answers that counted the server. It was found by reading `HoldRules`, and then seen on real processes.

**Cause.** A write's zones were read from the difference between two rosters. A server is out until its last window ends, so the second window changed nothing, and it had another name than the first.
The simulation's checks also date an acknowledgement by the roster that it made, so they could not see this.

**Mend.** A window that is started or extended waits for the zones of all its servers. `PendingWritesTest` has both cases.
