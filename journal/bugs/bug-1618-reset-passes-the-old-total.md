# Bug 1618: a reset that passed the old total was missed, although `_created` showed it

Found by a review.

**How it showed.** A counter of 40 that was reset and had reached 48 gave a bounded increase of 8.

**Cause.** `_created` was read only when a counter fell or appeared.

**Fix.** Windows and flat programs compare a digest of the times of creation at each scrape. A counter with a new one counts as both reset and not, since some exporters date an old total anew with each page.

**Test.** `CounterReadingsTest.aCounterThatIsCreatedAnewMayHavePassedItsOldTotal`.

**Cost.** One more look-up for each metric and scrape, and a pass over its `_created`. The rates of an exporter that keeps changing `_created` stay wide.
