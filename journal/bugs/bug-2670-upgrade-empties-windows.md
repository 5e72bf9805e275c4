# Bug 2670: a rate was unavailable after its agents were upgraded

**An assumption,** which [the guarantees](../../docs/guarantees.md#what-no-design-can-keep-narrow) now state. An agent that is upgraded from a build as old as 149041e4 is missing from rates for a whole window, even with `state_dir`. A quick rollout can so make them unavailable. No answer is wrong. Upgrade no more agents within one window than your queries tolerate.

Found by [the audit of the final code](../audit-with-restored-checks.md#the-final-code).

**How it showed.** Three agents were stopped cleanly and upgraded in turn. Each was then `warming_up` in a rate over 60 s, which was still unavailable 36 s after the last, and bounded after 60 s.

**Cause.** That build writes the same checkpoint every 30 s and at a clean stop. Since [bug 1621](bug-1621-crash-takes-back-a-rise.md), windows go on only after a clean stop, so `CheckpointFile` refuses it. This is the cost that that entry records. The file is intact, and it happens once.

**An attempt.** `CheckpointFile` took such a file for that of a clean stop. A file that 149041e4 had written then opened whole, and its rate went on.
But if the old run had gone on to see a rise and a reset, and had been killed, the rate was exactly 1.25 where it should have been 3,347. That is bug 1621 again, so it was not kept.

**Why no fix is possible.** Both runs leave the same bytes, and the old build leaves nothing else in its folder. To believe only a file that is a few seconds old would make the wrong answer rarer, but a restart takes longer than the default `interval`, so a read may always have followed it.
The changelog's steps for an upgrade now give the pace.

**Test.** `CheckpointFileTest.windowsGoOnAfterAnOldBuildsCleanStop` is expected to fail. `anOldBuildsCrashDoesNotTakeBackARiseThatWasReported` failed with the attempt.
On real processes, `testing/audit/run --seed 25902 --only moves --old DIR` shows the bug, with a build of 149041e4 in `DIR`.
