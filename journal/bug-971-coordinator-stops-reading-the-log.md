# Bug 971: a coordinator stopped following the catalog just after it had compacted the log

**How it showed.** Once, in the audit's applications with seed 9107 at 3b92dbec, with no fault under way. A coordinator stored a snapshot and dropped 500 entries. From then on it saw no new entry,
so it appended one write again every 0.3 s, refused reads, stood down and was evicted. Its links were up, its confirmations were written, and it logged no cause. The run ended 4.5 s later. No answer was wrong, and no write was lost.

**The likely cause,** found by reading. `Ensemble.Call` takes itself out of the set of calls in a dependent of its result. `Snapshots` waits for that result on its own thread, and `CompletableFuture.get` may run the dependents
on the thread that waits. So two threads can change a plain set at once. If its size is then wrong, copying it throws in `Ensemble.onEntry`, the executor swallows that, and the reader is never told of another entry.
[601](bug-601-follower-leaves-a-slow-leader.md) has made a small catalog's compactions ten times as frequent.

A program of that pattern ran the dependent on the waiting thread once in 249,050 calls. It did not damage its set, so the rest of the chain is not proven.

**Open.** The call should take itself out on the log's thread, before it completes its result. That thread should also report what its tasks throw.

**Test.** `EnsembleTest.noWorkOfTheLogsThreadDependsOnAReplyThatAnotherThreadAwaits` is expected to fail. It shows the race's precondition, and not the stall.
