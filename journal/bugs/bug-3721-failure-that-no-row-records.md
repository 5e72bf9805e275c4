# Bug 3721: a failure that no row records is lost when its alert moves

Open.

**How it showed.** One overloaded run of `leeway bench --series --living --sources 60000 --queries 5000`, at about f29c1f2bd, had 15 offences of the kind `alert`: "it was not firing".
The first was a `max ... by (site) > 0.9 for 30s` that was bounded at 0.9089 with nobody missing, and fired on the basis `reported`. Queries were shed and resumed again and again, and coordinators stalled for seconds.
The record is gone, so **those 15 have not been traced,** and it is not known whether any of them began a page.

**The judge is not too strict about gaps.** `AlertTruth` passes over a beat that had no answer or too many missing. So an offence means that an answer was given for a beat of the window at which the condition failed.
A history that has seen that failure is clear for a whole window, whatever is shed afterwards. That points to a firing from another history, on another thread or coordinator. This is from reading.

**What was reproduced.** One history learns of another's failure only from the catalog's row, or from the agents' replays, and the bench's agents keep nothing to replay.
The simulation shows three ways in which the row does not tell. Each ends in an early firing on the basis `reported`, and each does so at 0c237e072 too, before evaluator threads, pages without rows, and relays that skip shed terms.

| the row | outcome |
| --- | --- |
| It is open and records the new wait, but was not heeded. | [Bug 3720](bug-3720-wait-under-an-open-page.md), which is mended. |
| It is open, since the server at fault is missing. It records a new wait only once the condition holds again, and the witness is gone by then. | `firing` after 10 s. The page was open throughout. |
| It is waiting, and the write that drops it is lost with the witness, which has already answered. | **A page that is early.** |

The tests kill a coordinator. By reading, a change of thread or home does the same, since `PageKeeper.forget` drops the writes that are due. Threads would then make this more frequent in an overload. That has not been run.
One replay of 3,000 living servers and 2,000 queries, with two coordinators, `--evaluators 2` and `--slowdown 8`, had no offence. But it was hardly overloaded, with 99.7% usable, and it had the mend of bug 3720.

**What a mend needs.** An open row should record the failure itself, and each later one during its new wait. A thread should follow an alert until a failure is written, as it does for [a firing](bug-3621-page-lost-with-a-change-of-thread.md).
To cover a crash too, a missed beat that nobody can replay would have to start the wait again, which [brings back bug 1414](../gaps-in-a-wait.md).

**Tests.** Two of `FailureSeenElsewhereTest`, which are expected to fail.
