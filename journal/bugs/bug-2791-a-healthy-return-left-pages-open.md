# Bug 2791: a page stayed open after its sender came back healthy

Found by an independent test of the fix of [bug 2753](bug-2753-doubt-followed-only-the-left.md), with real processes. The fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md) brought it in.

**How it showed.** The StatsD sender of `depth` died at fault, and came back healthy after `forget_after`. The page of `depth > 100` ended.
Those of `(depth > 100) * on(instance) group_left(job) info`, `count by (instance) (depth > 100) > 0` and `label_replace(depth > 100, ...)` stayed, as they would have for a day.

**Cause.** A doubt ended when the tested part had the series again. A part with a test inside it has no healthy series.

**Fix.** For such a part, `SilentFaults` also notes when each series of its selectors arrived (`Arrivals`). One that arrived after the fault began ends the doubt.

**Test.** The three tests `StatsdSeriesTest.aSenderThatReturnsHealthyEndsTheDoubtOf...`. With real processes, ten such pages stayed before, and all ended after.

**Cost.** Such a part keeps eight more bytes for each series of its selectors. A newer series of any of them counts as a replacement.
