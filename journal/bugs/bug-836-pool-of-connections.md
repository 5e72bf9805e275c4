# Bug 836: an OTLP sender with a pool of connections was seldom known

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

Found in a review of the fixes of the agent's inputs.

**How it showed.** A sender that gives its process and its start time pushed every 5 s, and used a second connection for one request in twenty. Its gauge was known at 102 of 120 collections, and its rate over a minute at 6.
One that used two connections in turn was never known. No answer was wrong.

**Cause.** The second fix of [305](bug-305-senders-with-one-resource.md) takes a return to an older connection for a second sender, which empties the metric's windows. The operator could not say otherwise.

**Fix.** The agent cannot know, so it asks for a setting. Two connections in turn send exactly what two forked workers do, and one stray request is what a child sends that flushes once and ends.
`unique_resources = true` in `[otlp]` promises that no two processes have one resource, and connections then do not count. The log names the setting. Start times, overlapping deltas and falling totals still show two senders.

**Test.** `OtlpConnectionsTest.aSenderThatUsesASecondConnectionOnceKeepsItsRateIfResourcesAreUnique` and `aSenderThatUsesAPoolInTurnHasARateIfResourcesAreUnique`.

**Cost.** Without the setting such a sender is as seldom known as before. To forgive it by default would bring back a sum that is bounded at 10 for 510.
