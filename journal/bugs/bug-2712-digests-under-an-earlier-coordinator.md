# Bug 2712: an upgraded agent with many names was left out of a reader by coordinators that were not upgraded

Found by an independent test of mixed versions, with real processes. The fix of [bug 2347](bug-2347-too-many-names-with-a-colon.md) had caused it.

**How it showed.** An agent had 300 names with a colon and `job:lvl 99`. Under coordinators of 0414671e9, `job:lvl > 50` was bounded and clear. With an agent of their own build it was `ambiguous_series`.

**Cause.** Beyond 250 names the agent gave digests to whoever asked for that list, and those coordinators took them for names.

**Fix.** Coordinators and `leeway apply` now spell the list's pattern `[^:]*:.*`, and only that gets digests. Earlier builds spell it `.*:.*` and get the names. The two match the same names, so earlier agents answer as before.

**Rejected.** A higher version of the protocol would end every link between builds during an upgrade, and an agent is not told its coordinator's version.

**Test.** `QueryScriptsTest.aCoordinatorThatKnowsNoDigestsIsGivenTheNames` failed without the fix.

**Cost.** None.
