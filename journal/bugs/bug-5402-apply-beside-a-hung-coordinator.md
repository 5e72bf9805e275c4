# Bug 5402: `apply` failed at every run while the first coordinator hung

**Found by** an independent test of the clients.

**Symptom.** It made its changes and exited with 5, and so did every later run.

**Cause.** It listed the pending writes with a new client, which waited 7 s for the first coordinator within a timeout of 5 s.

**Mend.** A command keeps its clients. Java's long reads try the next coordinator after a third of the timeout at most. Python's cannot keep an attempt open, so they first ask for a sign of life, with the short wait.

**Cost.** Each long read in Python makes one more short request.

**Test.** `RequestsTest.aPatientReadHasTimeLeftBesideAPausedCoordinator`, and in Python `test_a_long_read_has_time_left_beside_a_coordinator_that_hangs`.
