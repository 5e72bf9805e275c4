# Bug 945: an OTLP sender with the default period was never known

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

Found in a review of the fixes of the agent's inputs.

**How it showed.** The OpenTelemetry SDK for Java pushed once a minute, as it does by default, to an agent whose `max_silence` was 70 s. Its gauge was unknown at every look for 270 s, and the log blamed senders that share a resource.
No answer was wrong.

**Cause.** The fix of [305](bug-305-senders-with-one-resource.md) takes a sender that changes its connection at every push for two. But the JDK's server closes a connection that has been idle for 30 s, so the agent itself forced each change.

**Fix.** The agent keeps an idle connection open for ten minutes, and remembers its number for longer. The JDK reads that setting once in a process, so `HttpServers` now makes the server of `metrics_listen` too.

**Test.** `ConnectionsTest`. The same real SDK was then bounded at 500 from its second push on, both with `metrics_listen` and without.

**Cost.** An idle connection to either port is held for ten minutes, and the JDK holds at most 200 for each. So more senders than that on one server need `unique_resources`, as does one that closes its own connection between pushes.

**Test today.** The nearest is `OtlpTest.byDefaultASenderThatPushesOnceAMinuteIsAwaitedAfterAStartAndThenAlwaysKnown`.
