# Bug 4181: in a lasting overload, the level settled where many beats were late

**Mended.** Found in the charged simulation with long links. It is a likely cause of the alerts that were [90% usable at three times the load](../pacing-by-time.md#on-real-processes).

**Cause.** The level rose after every good beat, and fell only after two late ones in a row. Long links make answers late at a load at which it still rose, and so does noise.

**Fix.** One late beat [takes the level a step back](../load-over-long-links.md#the-level), and it then aims lower for a while.

**Tests.** `OverloadTest.overLongLinksTheLevelSettlesWhereAnswersAreInTime` and `ShedLevelTest.aLastingOverloadIsSeldomLateAndIsSoonForgotten`.
