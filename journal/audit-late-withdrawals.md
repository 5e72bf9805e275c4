# Why the Python client withdrew answers late in the audit's seed 9101

`library_withdraws_in_time` failed for 126 answers of one instant, by up to 82 ms beyond its allowance of 0.1 s. The record points to a wait for a processor, and to no mistake about the time.

- **None of the 126 was bounded.** All were widened as `catalog_unconfirmed`.
- **The burst met the cluster's busiest moment.** The catalog had just been confirmed again, and four coordinators sent about 245 answers to each watcher, some twice, on four cores.
- **The client ran in slices.** It handed over nothing for 52 ms after the expiry, and then worked in spells of 1 to 7 ms, with gaps of up to 55 ms in which withdrawals were due and needed no input.
  The plain watchers, which have one thread and no library, had gaps as long in the same 0.2 s.
- **The work is small.** A replay of that burst through `Watch`, with the same expiry, took 12 to 16 ms of a processor, reading included. Beside a running audit, the last of 245 queries was handed over 27 to 61 ms after the expiry, in five tries.

It was no stall of the whole machine: the audit's probe noted none, and the servers' processes logged values with no gap over 25 ms. The record has no trace of the scheduler, so the cause is inferred.
The check and its allowance are unchanged, and the run counts as failed.
Later runs failed alike for bounded answers, so it is open as [bug 976](bugs/bug-976-late-withdrawals.md).
