# Bug 6630: beside a dead region, the page of an outage never ended

Found by an independent test of the mend of [5001](bug-5001-senders-ended-pages-that-they-did-not-know.md).

**How it showed.** A region was down, and a tolerant alert of the whole fleet fired and recovered while a second catalog member was paused for 6 s. The catalog recorded the page and its end, but Alertmanager was never sent that end.
A minute later the page was recorded again, now waiting for the dead region, and its healthy alert was unknown.

**Cause.** The page had ended before it was due to be posted again, so Alertmanager's copy still said that it had no row. The senders took their own post for the region's, and held the end back. They then adopted the page as a stray, which excuses nobody.

**Fix.** An end is held beyond its 45 s only by a page that was posted since that end (`Mirror.isOvertaken`).

**Cost.** If a region posts a page in the 15 s before the end and never again, that page is ended until the cut heals and its firing is told. That was already so whenever a sender outside had posted last.

**Test.** `MirrorTest.butNotForAPageWithoutARowThatNobodyHasSentSinceTheEnd`.
