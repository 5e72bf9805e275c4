# Bug 1881: an end of a ranked entry succeeded while its ranking was not usable

Found by an independent test of the clients.

**How it showed.** With the leader silent, `leeway_query_rank_hi` gave the runner-up's value.

**Cause.** The check of usability looked only at the other series.

**Fix.** It looks at rankings too.

**Test.** `AlertsAndRankingsTest.anEndOfAnEntryIsRefusedWhileItsRankingIsNotUsable`.

**Cost.** None.
