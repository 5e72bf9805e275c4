# Bug 2660: an alert on a dead target was clear for a beat after its wait had passed

Found by an independent test, in seed 93010 of the recorder at 8b587f37e ([the last check](../last-check.md)).

**How it showed.** A server was cut off at 82.9 s, under a tolerant `up == 0 for 4s or silent`. It was silent from the beat at 84.0 s. At 89.4 s, its fourth silent beat, the answer was `clear` with `alert_on: reported`. It fired at 91.2 s.

**Cause.** A silent server's targets are known only after its first silent beat. Each then began with the history of the groups that are not listed, in which the tolerance had passed over that server, so that beat counted as a failure.
The simulation shows it at every such death, and not only at one that a relay first excuses, as [2501](bug-2501-restarted-relay-pages-healthy-servers.md) had suggested.

**Fix.** An alert on dead servers remembers when each missing member fell silent (`SilenceOnsets`). Once the condition holds of that server, what the tolerance found since then is undecided. That covers `leeway_source_up` and the beats that a relay excuses too.

**Not chosen.** To count the first beat as holding would page a beat sooner, but an excused beat shows nothing. To distrust the tolerance whenever anyone is silent would make every wait unknown beside one dead server.

**Test.** `PagesStartOnEvidenceTest.aDeadTargetIsClearOnlyWhileItsWaitRuns` failed before in all six cases.

**Cost.** Such an alert is unknown for the last beat before it fires. Pages start when they did.
