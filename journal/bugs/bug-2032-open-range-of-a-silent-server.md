# Bug 2032: a silent server's range was open above, although it had kept to its limit

**Open.** While its zone is silent, a server that has lost a gauge and regained it may be assumed to have any value. The answer is true, but wider than it need be, so give the query a tolerance.

Found by the simulation, in seed 6104029 with `--hardship RULES`.

**Cause.** It was not traced. An earlier run of the server lacked the gauge and had an input of series, so the silent zone's last list of runs may still have had that run.

**Test.** `UnmendedSeedsTest.aSilentServerIsAssumedWithinItsLimit`, which is expected to fail.
