# Bug 2114: one token's selectors held up other tokens' polls

Found by an independent test of the clients.

**How it showed.** While a `read` token repeated a costly instant selector, another's poll of one query took 2.2 s, against 0.04 s.

**Cause.** The fix of bug 2063 held the history's lock while it tried every pattern on every series.

**Fix.** The patterns are tried once for each track, before the lock is taken. An instant that is long past needs no lock.

**Test.** `AlertsAndRankingsTest.costlyPatternsDoNotKeepOthersFromTheHistory`.

**Cost.** None.
