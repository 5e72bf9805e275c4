# Bug 740: a relabelled server counted under its old labels between beats

Found by the simulation.

**How it showed.** Seed 49 of `simulate --series` gave a `reported` that was not the value by the roster's labels. In a script, `sum(x{pool="old"}) every 1s` stayed bounded with a server that had left that pool.

**Cause.** The fix of [220](bug-220-relabelled-server.md) has the relay compare an agent's labels with its session's. After a beat's deadline the session has the next roster, while the instants before that beat still go by the old one.

**Fix.** If the session has other labels for any member of a term of series, that zone's members of the term are missing (`warming_up`) at those instants.

**Test.** `UncountedServersTest.aRelabelledServerDoesNotCountUnderItsOldLabelsBetweenBeats`.

**Cost.** Those answers between beats lack the server's neighbours too, for less than a beat.

**Attack.** A review found nothing by reading. A session that is behind the roster compares the agent with the old labels, so its series are unknown. A gauge counts under the roster's labels in either session.
A server that keeps changing its labels costs only the terms that include it. That it is not yet missing under its new labels is part of [bug 212](bug-212-pending-and-refused-servers.md).
