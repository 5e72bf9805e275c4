# Bug 1669: two old faults have not been shown to be gone

**Partly open.** An alert on one site with `or absent(...)` of another stays unknown, and so keeps its page, after the first site is retired. Make them two alerts.

It, and a server that was left out after two relabellings in a stall of the catalog, are the last parts of [bug 811](bug-811-later-applicants.md) and [bug 1068](bug-1068-page-outlasts-its-members.md). The relabelling did not show in two random runs on real processes with stalls of the catalog.

**Tests.**  `FirstAnswersAfterAChangeTest.noneIsBoundedWithoutAServerThatWasRelabelledTwiceInAStall` passes. `QueryScriptsTest.anAlertBesideAnotherSitesAbsentClearsWhenItsSiteIsRetired` is expected to fail, and no fix has been tried.
