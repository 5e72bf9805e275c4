# Bug 1011: a relay that returned from a cut undid a relabelling

**How it showed.** Found by a tester of relays and membership, with real processes. A zone's active relay was cut off, and a server was relabelled through the other. That one stopped, and the first returned.
The roster went back to the old labels, so sums were bounded and wrong: for one beat if the server was healthy, and for as long as it was silent otherwise.

**Cause.** A relay repeats a relabelling until the roster shows it ([bug 212](bug-212-pending-and-refused-servers.md)). It took any difference between the roster and what it had last heard for one.
A takeover ends that, but a relay that was never told to stand by makes none.

**Fix.** When the roster's entry for a source changes to something else than the relay knows, and the relay has not heard that source under its present owner, it forgets the agent's run. The next report is asked for a hello.
A relay also drops the batch of requests that it began without an owner. That could retire a server which had asked to leave and had since come back through the other relay.

**Test.** `RelabellingTest.aRelayThatReturnsUndoesNoRelabelling` and `aRelayThatReturnsRetiresNoServerThatHasComeBack`.

**Cost.** A server that asks to leave while its relay has no owner, and stops before it has one, stays missing until it is retired.

**Still open.** A server may be relabelled at a relay that is cut off, be changed back through the other, and fall silent. The roster then never changes, so if the first relay returns and is active, it applies for the labels in between
(`aRelayThatReturnsAppliesForNoLabelsThatWereChangedBack`, expected to fail). To mend it, the catalog would have to record each restart of an agent with its time.
