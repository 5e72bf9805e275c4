# Bug 517: NaN broke the planning of a ranking for good

Found by the review of intervals that examined bbc28c73.

**How it showed.** After ten groups had been NaN for a beat, every plan threw `not a reach: NaN`, and the ranking was probed at every beat. Its answers stayed true.

**Cause.** NaN is reported as the range of all numbers, whose middle is NaN. `Watchlist` stored a gap that came from that, and worked out each later gap from the stored one.

**Fix.** An open range is ranked by its upper end, and a gap that is not finite is zero.

**Test.** `ChangingKeysTest.aRankingIsStillPlannedAfterSomeBeatsOfNaN`.

**Cost.** None.

**The attack.** A review read the change and ran the case that first showed the bug. Nothing was found.
A second gave five rankings NaN, each infinity and 1e308, in some small keys, in the leaders and in every key. Each was bounded again at the first clean beat, and the two rankings of sums held the truth at every clean beat.
