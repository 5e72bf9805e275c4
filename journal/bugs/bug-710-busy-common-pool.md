# Bug 710: Java requests failed while the common pool was busy

Found when a test of the Java client failed.

**How it showed.** A test made its writes from `CompletableFuture.runAsync`, and all failed with `no reply in time` although the coordinator had replied. A parallel stream would do the same.

**Cause.** The JDK hands over the reply of `sendAsync` on the common pool, and every thread of that pool was waiting for a reply.

**Fix.** Each attempt at a request is a blocking `send` on one of the `SpareThreads`.

**Cost.** A thread for each attempt that is under way.

**Tests.** `RequestsTest.aRequestIsServedWhileTheCommonPoolIsBusy`. It can fail only with three cores or more, since with fewer the JDK does not use the pool.

**Attack.** A review checked that an attempt which is cancelled still hangs up, as [the order of writes](bug-106-late-write.md) needs, and found nothing.
