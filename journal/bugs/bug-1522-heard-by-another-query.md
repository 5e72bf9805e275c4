# Bug 1522: an alert cleared though another query had heard its dead server at fault

Found by a sweep of the simulation's seeds (4132504), and traced by an independent test.

**How it showed.** A ranking with `every`, or a fresh read, showed a server at 99 between beats. It died before the next beat, and the alert's page ended.

**Cause.** A relay gave a report between beats only to the questions that had asked for it.

**Fix.** The relay holds such a report until the server's next. A recall first has its own questions read it, by the usual code, so gauges and series are treated alike. To count older values as lost was rejected, since any query with `every` would then let innocent deaths hold pages open.

**Test.** `PagesEndOnEvidenceTest.aServerCountsAsAnotherQueryLastHeardItBetweenBeats`.

**Cost.** Up to one more report is held for each server, in the room that last values leave. Without room, only its gauges are held. A report is let go when the next comes, even if that has no value for the alert.
