# Bug 2260: an answer between beats leaves out a server that a relay has heard

With no fault, a `fresh` answer was bounded without a new server, if the query had no other member in that zone. It named no unheard zone.

Found by an independent test of the fixes of membership, with real processes. It was never released.

**How it showed.** Behind a link of 60 ms, a sum of 600 was bounded at 100 in four tries of six.

**Cause.** The fix of [bug 2050](bug-2050-unpinned-zone-delays-other-sites.md) ended the wait for every zone's list when the last beat's lists were due.
But an instant's own lists are what holds an answer back until the next beat.

**Fix.** Only a zone that missed the last beat is not awaited anew. An instant lacks every list that it has not had itself.

**Test.** `LateListTest.noAnswerBetweenBeatsIsBoundedWithoutIt`.
