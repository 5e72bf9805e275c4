# Bug 1669: two old faults have not been shown to be gone

An earlier build left out a server that was relabelled twice during a stall of the catalog, and kept a page with `or absent(...)` after its site was retired.

They are the last parts of [bug 811](bug-811-later-applicants.md) and [bug 1068](bug-1068-page-outlasts-its-members.md). The first did not show in two random runs on real processes with stalls of the catalog.

**Tests.** Both cases are now scripted, and pass with no further fix: `FirstAnswersAfterAChangeTest.noneIsBoundedWithoutAServerThatWasRelabelledTwiceInAStall` and `QueryScriptsTest.anAlertBesideAnotherSitesAbsentClearsWhenItsSiteIsRetired`.
