# Bug 2347: a server with very many names with a colon stops no reader

**Open.** Readers of a recorded name with a colon leave out its series on a server that has over 500 such names, as a federation page may. Give your recording rules names that no such page has, or names with no colon.

Shown on real processes by an independent test of alerts.

**Cause.** That server is over the limit in [the shared watch](bug-2231-watches-filled-the-coordinator.md), which counts as no sighting.

**Fix.** None has been tried. To count it as a sighting would stop every such reader for good. The list would have to be asked for in parts.

**Test.** `QueryScriptsTest.aReaderIsStoppedByAServerWithManyNames`, which is expected to fail.
