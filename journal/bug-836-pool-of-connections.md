# Bug 836: an OTLP sender with a pool of connections is seldom known

This bug is open. It makes metrics unknown, and none wrong.

**How it shows.** A sender that gives its process and its start time pushed every 5 s, and used a second connection for one request in twenty. Its gauge was known at 102 of 120 collections, and its rate over a minute at 6.
One that used two connections in turn was never known. The log says what to do.

**The cause.** The second fix of [305](bug-305-senders-with-one-resource.md). Until then such a sender's connections did not count. Now a return to an older one is taken for a second sender, which empties the metric's windows.

**What a fix needs.** Two connections in turn send exactly what two forked workers do, so that part has no fix. A single stray request could be forgiven, but so would be a worker that pushes seldom, and its gauge would be left out of a bounded answer.
To undo the fix would bring back a sum that is bounded at 10 for 510, which is worse.

**Test.** `OtlpConnectionsTest.aSenderThatUsesASecondConnectionOnceKeepsItsRate` is expected to fail. The test after it shows that the rate returns.
