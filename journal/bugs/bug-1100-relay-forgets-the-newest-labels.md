# Bug 1100: a relay forgot a server's newest labels

Found by a test of the fixes, with real processes. The fix of [1011](bug-1011-returning-relay-undoes-a-relabelling.md) caused it.

**How it showed.** A server was relabelled, and its coordinator died before it told the relay of that write. The server was relabelled again, and fell silent. The sum of its newest labels was then bounded without it, for good.

**Cause.** The relay took its own earlier application for another relay's, and forgot the run that it had heard since.

**Fix.** A relay forgets only a run that the roster had, and only for an entry that it has not itself heard of. Otherwise it applies, and the owner gives the labels a stand-in, as in the rest of 1011.

**Test.** `SourceTableTest.aRelaysOwnEarlierApplicationDoesNotOvertakeTheNewestLabels`, also for labels that are changed back.

**Cost.** The server is missing under both sets of labels until it is heard again.

**Test today.** [Runs](../who-counts.md) have replaced stand-ins and applications, and their tests. The nearest is `RelabellingTest.aRelayThatReturnsUndoesNoRelabelling`.
