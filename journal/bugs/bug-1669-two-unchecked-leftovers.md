# Bug 1669: a page outlasted its site, beside another site's `absent`

Found by a review of the last parts of [bug 811](bug-811-later-applicants.md) and [bug 1068](bug-1068-page-outlasts-its-members.md).

**How it showed.** `sum(temp{site="ams"}) > 100 or absent(temp{site="fra"})` kept its page after the first site was retired. The other part, a server that was left out after two relabellings in a stall of the catalog, did not show in two random runs on real processes.

**Cause.** An alert is unknown while a term has no data. A page ended on its servers' retirement only if the whole query had none.

**Fix.** It also ends if the condition fails, but for that lack of data. The alert stays unknown. The first test expected it to clear, but a retired site and a misspelt one give the same evidence.

**Tests.** `PagesEndOnEvidenceTest.aPageBesideAnotherSitesAbsentEndsOnlyIfItsSiteIsRetired`, `QueryScriptsTest.anAlertBesideAnotherSitesAbsentIsUnknownWhenItsSiteIsRetired` and `FirstAnswersAfterAChangeTest.noneIsBoundedWithoutAServerThatWasRelabelledTwiceInAStall`.

**Cost.** None.
