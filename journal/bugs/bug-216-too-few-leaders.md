# Bug 216: a bounded ranking listed too few leaders

Found by the review of intervals that examined bbc28c73.

**How it showed.** When its watched keys vanished, `topk(3, ...) within 1% or 50` was bounded with one leader of 22 groups, for two beats.

**Cause.** A key under a ceiling only possibly exists, so it cannot lead. The answer was labelled by its widths alone, and the absolute bound was wider than the ceilings, so nothing was probed.

**Fix.** A ranking with fewer than k leaders has an open interval while any other group may have been reported (`FormulaResult.rank`). It is then probed like any ranking that is too wide.
A first attempt withheld only the label, and did not count the members of a gauge. Seed 16 with `--large` then found an answer that met its bound and was not usable.

**Test.** `ChangingKeysTest.aRankingWhoseLeadersVanishListsTheNextAtOnce`. Its neighbour shows that a ranking of fewer than k groups is still bounded.

**Cost.** Such a beat costs a probe. If the list is short and some other series comes or goes at the very instant, the answer is widened.

**The attack.** A review tried healthy rankings that have fewer than k groups: with a group that is NaN, under a filter, of single series, and with a server cut off within the tolerance. Each was bounded or usable.
