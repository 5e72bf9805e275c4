# Bug 971: a coordinator stopped following the catalog just after it had compacted the log

Found by the independent check of the promises, with the audit.

**How it showed.** Once, in the audit's applications with seed 9107 at 3b92dbec, with no fault under way. A coordinator stored a snapshot and dropped 500 entries. From then on it saw no new entry,
so it appended one write again every 0.3 s, refused reads, stood down and was evicted. Its links were up, its confirmations were written, and it logged no cause. The run ended 4.5 s later. No answer was wrong, and no write was lost.

**Cause,** found by reading. `Ensemble.Call` took itself out of the set of calls in a dependent of its result. `Snapshots` waits for that result on its own thread, and `CompletableFuture.get` may run the dependents
on the thread that waits. So two threads could change a plain set at once. If its size is then wrong, copying it throws in `Ensemble.onEntry`, the executor swallows that, and the reader is never told of another entry.
[601](bug-601-follower-leaves-a-slow-leader.md) has made a small catalog's compactions ten times as frequent.

The race is shown by a test, and would give all that was seen. That it was the cause in that run is not proven, since the run kept no exception.

**Fix.** A call takes itself out on the log's thread, before it completes its result. That thread now also logs what a task that was handed to it throws. It costs nothing.

**Tests.** `EnsembleTest.aCallIsClearedAwayOnTheLogsThreadThoughItsWaiterWakesFirst` holds the log's thread just after it has given a result, and the old code then cleared the call away on the waiting thread.
`noWorkOfTheLogsThreadDependsOnAReplyThatAnotherThreadAwaits` shows the race's precondition.

**A run** of three real coordinators then made 9,638 writes in 40 s, with the compactions that they bring. None failed, and no coordinator logged an error. The race is too rare for that to prove much.

**Siblings.** A review read the other dependents of futures in the catalog's client. Each is either of a future that no thread awaits, or safe on any thread.
