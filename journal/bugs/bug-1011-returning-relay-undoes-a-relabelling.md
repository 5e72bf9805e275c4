# Bug 1011: a relay that returned from a cut undid a relabelling

**How it showed.** Found by a test of relays and membership, with real processes. A zone's active relay was cut off, and a server was relabelled through the other. That one stopped, and the first returned.
The roster went back to the old labels, so sums were bounded and wrong: for one beat if the server was healthy, and for as long as it was silent otherwise.

**Cause.** A relay repeats a relabelling until the roster shows it ([bug 212](bug-212-pending-and-refused-servers.md)). It took any difference between the roster and what it had last heard for one.
A takeover ends that, but a relay that was never told to stand by makes none.

**Fix.** When the roster's entry for a source changes to something else than the relay knows, and the relay has not heard that source under its present owner, it forgets the agent's run. The next report is asked for a hello.
A relay also drops the batch of requests that it began without an owner. That could retire a server which had asked to leave and had since come back through the other relay.

**Test.** `RelabellingTest.aRelayThatReturnsUndoesNoRelabelling` and `aRelayThatReturnsRetiresNoServerThatHasComeBack`.

**Cost.** A server that asks to leave while its relay has no owner, and stops before it has one, stays missing until it is retired.

## Labels that were changed back

**How it showed.** A server was relabelled at a relay that was cut off, was changed back through the other, and fell silent. The roster never changed, so the first relay applied for the labels in between when it returned.

**Fix.** Nobody knows which labels are the newer, so the server is missing under both. The owner takes a relabelling that a relay heard before its present turn as the active one for a twin (`OwnedZone.doubtRelabellings`).
The entry stays, and the other labels get a stand-in until the server is heard again. A new owner does not know the earlier turns, so a turn begins with it.

**Test.** `aRelayThatReturnsAppliesForNoLabelsThatWereChangedBack`.

**Cost.** A server that is relabelled just before a change of owner or relay, and falls silent, widens the queries of its old labels too, and counts as two missing members where a query selects both.
To tell which is right, the catalog would have to record each restart of an agent with its time.

The first fix caused [1100](bug-1100-relay-forgets-the-newest-labels.md).
