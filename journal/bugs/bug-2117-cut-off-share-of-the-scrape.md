# Bug 2117: a cut-off coordinator kept its share of the scrape

Found by an independent test of the clients.

**How it showed.** 70 s into a cut, 174 of 522 queries were in two scrapes, one of them with status 0.

**Cause.** It went by its stale copy of the placement.

**Fix.** It refuses `share=own` with a 503.

**Test.** `CutOffCoordinatorTest.oneThatHearsNobodyDoesNotSayWhoIsSilentOrMissing`.

**Cost.** None.
