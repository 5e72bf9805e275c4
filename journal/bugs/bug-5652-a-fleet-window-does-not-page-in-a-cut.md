# Bug 5652: a rule of the whole fleet on a window does not page inside a cut

*Open.* No mend has been tried.

Found by an independent trace of leads.

**How it shows.** A server of a cut-off region becomes hot. `max_over_time((max by (region) (heat))[20s:2s]) > 80` pages only after the healing.

**Cause.** The window's hidden query is of the whole fleet, so it is unconfirmed there, and no step is made of it.

**A mend to try.** Keep provisional steps of the groups whose zones are all heard, for pages only.

**Test.** `FiringsOfARegionTest.aWindowOfTheWholeFleetPagesForAGroupInsideTheCut`, which is expected to fail.
