# Bug 1681: the end of a revived page had not been tried on real processes

Found by a review of the audit's runs.

**How it showed.** No run had met [the case](../pages.md#a-revived-page-that-nobody-ended) since its fix.

**Cause.** It needs a start to overtake an end, just before every coordinator restarts.

**Fix.** None was needed. A page's start was posted to a real Alertmanager 0.9 s after its end, and the only coordinator was killed 6 s later. The page ended 17 s after the restart.

**Test.** `PageDeliveryTest.aPageThatALateStartRevivesEndsThoughEveryCoordinatorHasRestarted`.
