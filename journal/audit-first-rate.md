# Why the audit refused a true rate in seed 9208

`every_uplink_counts` failed for a bounded 3.645922174257235 Mbit/s, where it demanded 4.168 to within 11%. The answer was true, and the check was wrong.

**The proof.** The sender sends a burst of 100 datagrams of 1,042 bytes every 0.2 s, and the daemon times its samples in whole microseconds. The answer is exactly 400 datagrams in 914,556 µs, to 15 digits.
The daemon logged that it began the input at 09:58:14.628, so that step ended 57 ms before the answer's timestamp. The next two answers are exactly 1,300 datagrams in 2,664,565 µs and 2,200 in 4,463,042 µs, which end 0.1 s before theirs.
So both uplinks were counted. A span of 0.91 s holds four bursts or five, and [the documents](../docs/agent.md) say that a rate is over the part of its window that has filled.

**The replacement.** The record now has the time at which the daemon began the input. For 2.8 s from then, an answer may be off by one burst in the least time that its rate can cover: what has passed less an interval, and at least half an interval.
That is at most 40%, and one uplink alone would be off by 42% or more. Every other answer is held to 11% as before, and the workload is unchanged.

A first form of this check took the latest sample to be 0.1 s old, which a new agent's need not be. Its first run found a bounded rate of 0, which was [bug 1046](bugs/bug-1046-first-rate-of-a-moment.md). This form refuses that too.
