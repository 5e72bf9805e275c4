# Bug 1773: one wide alert stopped every page behind a proxy

Found by an independent test of alerts and pages.

**How it showed.** A request of 1.2 MB got a 413, and an unrelated alert then had no page.

**Cause.** Requests were limited only by count, and a refused one was sent again whole.

**Fix.** A request has at most 160,000 characters. One that is refused while an empty one is taken is halved, until each rejected page is alone.

**Test.** `PageDeliveryTest.aPageThatIsRefusedHoldsUpNoOther`.

**Cost.** More requests. A rejected page keeps the status unhealthy until it is taken, or for a day after its end.
