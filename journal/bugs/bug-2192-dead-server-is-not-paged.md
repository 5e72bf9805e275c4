# Bug 2192: a simulated rule on dead servers had no page for one

**Open.** In one simulated run, a rule on dead servers had no page for a server that had died. Route `LeewayAlertUnknown` too.

Found by the simulation.

**How it showed.** Seed 4 with `--hardship RULES` ends with "the dead are [s2], yet down pages for []". It does so on 524638c4 too.

**Cause.** It has not been traced, and may be the check's.

**Test.** `UnmendedSeedsTest.aDeadServerIsPaged` is expected to fail.
