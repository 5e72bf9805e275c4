# Bug 1046: a first rate could be that of a moment

**How it showed.** Found by the audit, with real processes, in a second run of seed 9208. A host sent 4.2 Mbit/s, in five bursts a second. Just after its config was reloaded, `egress_mbps` was bounded at 0 for a beat.

**Cause.** An input's first sample is taken when it starts, and its second at the next place in the schedule, which may be a moment later. The rate over that step stood for the whole window. A rate of 0 shows that the step held no burst.

**Fix.** `Rate` is unknown until its steps cover a quarter of the longest step, which for the daemon is half an interval.

**Test.** `RateTest.twoSamplesAMomentApartGiveNoRate` fails without it.

**Cost.** Such a gauge may be unknown for one more sample after a start.

**An attack** on real processes made 12 reloads under bursts, and found nothing.
