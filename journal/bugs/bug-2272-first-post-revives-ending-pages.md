# Bug 2272: a slow post revived pages as they end

Found by an independent test of the fix of bug 2101.

**How it showed.** One page ended at each beat, and large posts took up to 0.9 s. In 18 restarts of one coordinator of three, 7 pages were started again just after their ends. Without restarts, one was. The 36 pages of bug 2101 fit this cause too.

**Cause.** A coordinator's first post has every page, even those that are closing, and so has a renewal. It can arrive after another coordinator's end.

**A failed attempt.** A restarted coordinator left a page to the others within 4 s of when it might end. One page was then revived in 19 restarts. But it had to leave the end to them too, since it would otherwise send a missed start before it. With no other sender, ends were up to 4 s late, and `PageRacesTest` and `OverflowRacesTest` failed. To skip that start could lose a page.

**Fix.** Within 4 s of when a page may end, a coordinator neither renews it nor makes its first post of one from before its own start. It still sends the end. Before a missed start of such a page it reads Alertmanager's alerts, and then confirms the catalog. A page that is there needs no start. If another's end removed it, the catalog has that post.

With the reported case, no page was revived in 25 restarts. A post that is slower than a whole beat can still cross an end, which is bug 1614.

**Test.** `MirrorTest.aCoordinatorThatHasJustStartedLeavesAnEndingPageToThoseThatPostedIt`, and `MirrorTest.aPageThatStaysClosingIsPostedByACoordinatorThatHasJustStarted`.

**Cost.** That read, and a renewal up to 8 s late.
