# Bug 2272: a slow post revives pages as they end

**Open.** A page that ends just as a restarted coordinator makes its first post, or any coordinator a slow renewal, can fire again for about a second. Alertmanager's usual `group_wait` hides that.

Found by an independent test of the fix of bug 2101.

**How it showed.** One page ended at each beat, and large posts took up to 0.9 s. In 18 restarts of one coordinator of three, 7 pages were started again just after their ends. Without restarts, one was. The 36 pages of bug 2101 fit this cause too.

**Cause.** A coordinator's first post has every page, even those that are closing, and so has a renewal. It can arrive after another coordinator's end.

**A failed attempt.** A restarted coordinator left a page to the others within 4 s of when it might end. One page was then revived in 19 restarts. But it had to leave the end to them too, since it would otherwise send a missed start before it. With no other sender, ends were up to 4 s late, and `PageRacesTest` and `OverflowRacesTest` failed. To skip that start could lose a page. The catalog would have to record which starts were delivered.

**Test.** `MirrorTest.aCoordinatorThatHasJustStartedLeavesAnEndingPageToThoseThatPostedIt`, which is expected to fail.
