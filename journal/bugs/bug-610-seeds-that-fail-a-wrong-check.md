# Bug 610: seeds that failed because a check was wrong

Found by the review of the simulation that examined bbc28c73.

**How it showed.** At `bbc28c73`, `simulate --seeds 1000` failed seeds 818, 878 and 886, and 34 of 15,564 new seeds failed the same check. Every answer was true.

**Cause.** A value that jumps while its source's clock is in doubt is reported as both values, and no probe can narrow that. The check excused only jumps within 10 ms of the instant,
although trials declare errors of 50 ms and have round trips of 400 ms. It excused nothing for a count.

**Fix.** `ClockDoubts` allows each source its own doubt, worked out from the declared errors and the network, and never from what the source says. A count is excused by one for each such reading
that is on both sides of its threshold. As before, the source must truly have held both values, and only instants between beats are excused.

A ranking is usable only if every leader fits the bound, and the check looked only at the last. It now asks for such an excuse of each leader that is too wide (seed 3400000127).

**Test.** `ClockDoubtsTest`, which also shows that a jump outside that doubt excuses nothing. With this check on the code of `bbc28c73`, seeds 818, 886, 4100001553, 4100004803 and 4100008139 pass.

**Two seeds still fail there,** and both have been traced. Each answer was true and said that it was not usable, and no probe could have narrowed it in time.

- In 878 an agent has 16 slots of history, where the default is 1,024. One slot held a value from 77 ms before the instant and another from 39 ms after it, so the reading spanned both.
- In 4100006435 a far link lost the reply to a probe, as it loses 1% of its packets even in the calm. It had not been sent again and received by the answer's deadline.

The check asks too much in both, and is left as strict as it was. So a rare seed may still fail `LivingWithMissing` for one of these reasons.

**Since then.** A seed's run changes with the code, so these no longer give the same runs. A later run of 1,000 seeds failed two, both by the checks' fault and both since mended:
in 588 an outlier rightly stayed open through a wider range, and in 787 the truth went by an agent's labels and not the roster's. A review found this entry's checks no looser than the doubts of clocks require.
`simulate --seeds 1000` has passed since. [The list of earlier runs](../audit-earlier-runs.md#runs-of-the-simulation-and-of-the-scripts) has the runs.

Six planted bugs that as few as one seed in 207 caught are now caught by the scripts in `RareCases`, so that a change which reshuffles the seeds cannot let them through.
