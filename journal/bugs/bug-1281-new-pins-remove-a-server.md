# Bug 1281: new pins took an unchanged server out of its queries

Found by a review that held the fix of [bug 1071](bug-1071-refused-relabelling.md) against the promises, by reading. That fix caused it, and no release had it.

**How it showed.** A zone's pin was changed from `site=ams` to another value. A server that was enrolled with `site=ams` then restarted with the same labels and a new limit.
`sum(load{site="ams"})` was bounded at 1 where the truth was 101, though nobody had retired or relabelled the server.

**Cause.** Every refused application of an enrolled server was taken for a relabelling, so a stand-in with the allowed values replaced its entry.

**Fix.** An application with exactly the labels of the server's entry in that zone is taken like any other. Pins still judge every enrolment and every change of labels.

**Test.** `StolenCredentialTest.newPinsTakeNoServerOutOfTheQueriesOfItsOwnLabels`, which fails without the fix. It also shows that the server still cannot take other forbidden labels.

**Cost.** A server that enrolled before its labels were ruled out can still change its gauges and limits under them, until it is retired.
If it applies just as it is retired, before its zone's owner has seen that, it can be enrolled again with those labels, which is [bug 1340](bug-1340-retired-server-escapes-new-pins.md). To shut it out, revoke its key first.

**Attack.** It has had no independent attack. A reading found that race.
