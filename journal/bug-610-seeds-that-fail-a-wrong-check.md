# Bug 610: seeds that failed because a check was wrong

**How it showed.** At `bbc28c73`, `simulate --seeds 1000` failed seeds 818, 878 and 886, and 34 of 15,564 new seeds failed the same check. Every answer was true.

**Cause.** A value that jumps while its source's clock is in doubt is reported as both values, and no probe can narrow that. The check excused only jumps within 10 ms of the instant,
although trials declare errors of 50 ms and have round trips of 400 ms. It excused nothing for a count.

**Fix.** `ClockDoubts` allows each source its own doubt, worked out from the declared errors and the network, and never from what the source says. A count is excused by one for each such reading
that is on both sides of its threshold. As before, the source must truly have held both values, and only instants between beats are excused.

A ranking is usable only if every leader fits the bound, and the check looked only at the last. It now asks for such an excuse of each leader that is too wide (seed 3400000127).

**Test.** `ClockDoubtsTest`, which also shows that a jump outside that doubt excuses nothing. With this check on the code of `bbc28c73`, seeds 818, 886, 4100001553 and 4100008139 pass.

**Still open.** There, seeds 878, 4100004803 and 4100006435 still fail, and have not been traced.

**Since then.** A seed's run changes with the code, so those three no longer give the same runs. A later run of 1,000 seeds failed two, both by the checks' fault and both since mended:
in 588 an outlier rightly stayed open through a wider range, and in 787 the truth went by an agent's labels and not the roster's. A review found this entry's checks no looser than the doubts of clocks require.
