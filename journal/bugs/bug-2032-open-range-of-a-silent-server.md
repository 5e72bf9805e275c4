# Bug 2032: a silent server's range was open above, although it had kept to its limit

Found by the simulation, in seed 6104029 with `--hardship RULES`.

**Cause.** It is that of [bug 1523](bug-1523-late-answer-lacks-a-relabelled-server.md). The coordinator had dropped every partial for over half a minute, and then answered by its last list of runs.
That still had an earlier run of the server, which lacked the gauge and had an input of series. It also had two servers that had since left.

**Fix.** That of bug 1523. The seed fails at f11e97ad5, and passes there with that change alone.

**Tests.** `UnmendedSeedsTest.aSilentServerIsAssumedWithinItsLimit`, and that of bug 1523.
