# Bug 2130: the upgrade from 149041e4 dropped open pages

Shown on real processes by an independent test of upgrades. After 1,800 pages with long annotations had ended, four that fired again were gone, and their alerts were clear.

**Cause.** Entries of version 9 were replayed under version 10's limits on ended pages. The replay kept ends that the writer had dropped, so the writes that followed seemed stale.

**Fix.** Each entry is applied under the limits of the version that wrote it.

**Test.** `PagesTest.aPageThatVersionNineWroteAfterDroppingItsEndIsReplayed`.

**Cost.** `PageEnds` keeps the earlier rule.
