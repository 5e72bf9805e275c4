# Bug 305: two OTLP senders with one resource gave one sender's gauge

**How it showed.** Two workers held 500 and 10. Their sum was bounded at each in turn, and an alert on it flapped.

**Cause.** Senders were told apart only by their start times, and a gauge need have none.

**Fix.** Where a data point has no start time, `Arrivals` goes by its connection. A return to an older connection shows two senders. A new connection makes the
metric unknown too, unless the resource has `service.instance.id` or `process.pid`, and even then it is not trusted at once after a connection that was kept.
Start times that move, as they do beside deltas, show two senders by overlapping. **One case is open.** Two senders that give the same process id or start time, and
open a new connection for every request, send exactly what one sender could.
`OtlpSendersTest.workersThatInheritTheirIdAndTheirStartTimeAreNotOneSender` is expected to fail.

**Test.** `OtlpSendersTest.forkedWorkersThatKeepTheirConnectionsAreToldApartByThem`, and the three tests after it.

**Cost.** Series without start times are unknown if their sender names no process and does not keep its connection, or if it uses a pool of connections in turn.
The log says what to set. A callback's total that is reset without a new start is unknown for a while.

**Attack.** Workers that inherit their start time passed for one sender, and so did any two senders of deltas. Connections now tell those
senders apart too. Deltas that overlap show two senders, and so does a total that falls without a new start. Each has a test in
`OtlpSendersTest`. A port that was used again could pass for a return to an older connection, so a connection that says that it closes is forgotten. Pairs of
the real SDK for Java with one resource, cumulative and delta, were never bounded in 45 beats. Single ones, with no instance id, were bounded at every beat.

**A second attack** showed that the open case was wider than it had to be. Workers that inherit both their id and their start time were trusted even when each kept a connection of its own, as SDKs do,
and their sum was bounded at 10 for 510. Connections now count for every sender, and for a sample that comes out of order
(`OtlpSendersTest.workersThatInheritTheirIdAndTheirStartTimeAreToldApartByConnectionsThatTheyKeep`). That costs an honest sender one collection when it changes its connection
(`aNamedSenderThatChangesItsConnectionLosesOneCollection`), and more if it uses a pool in turn, so a Collector should send by one.
Single senders of the real SDK for Java are bounded as before, and pairs never are.

The review agrees that the rest cannot be mended. Workers that open a connection for every request send, byte for byte, what one process with a shorter period could.

**A third attack** tried honest senders that give their process and their start time, for 120 collections each. One that reconnected for every request was always known, except that each new series of a gauge cost `max_silence`.
One that reconnected at every second, third or twelfth lost only that collection, and kept its windows (`OtlpConnectionsTest`). One that goes back to an older connection loses far more, which is [bug 836](bug-836-pool-of-connections.md).
