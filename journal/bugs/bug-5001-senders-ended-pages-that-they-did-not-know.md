# Bugs 5001, 5054, 5056, 5151, 5307, 5312, 5314 and 6002: senders ended pages that they did not know

Found by the independent recorder, and by independent tests of regions, of paging and of the operator's tools.

| bug | what was ended | fix |
| --- | --- | --- |
| 5001, 5054, 5314, 6002, and [4141](bug-4140-an-old-end-ends-a-regions-page.md) and [4420](bug-4420-faults-from-the-last-check.md) | a cut-off region's page, by the end of an earlier one | Each post has its row's version, or says that it has none. An end is repeated only against an earlier version. While a region may page alone, and for 10 s after, ends that may be of its groups are held back (`HeldEnds`). |
| 5056, 5307 | a page that the catalog lacked, once a tolerance cleared its group | Only a clear over all members ends it. Otherwise it becomes a firing that excuses nobody, and gets a row. |
| 5151 | the page of an alert that a restore had yet to put | An absent alert ends its pages only if it was deleted, or a restore has finished without it. |
| 5312 | the page of another cluster with the same labels and address | A page's link has the cluster's name. |

**A failed attempt.** The mend of 4140 compared a page's start with the end. Alertmanager keeps the first start when both sides have fired, so that test alone cannot tell them apart.

**Cost.** Pages have two more annotations. While a coordinator and a pinned zone are both out of reach, a page of the whole fleet ends 45 s later. If Alertmanager cannot be read, its end is then sent once, and closes the region's page for up to 15 s.
A page that an earlier release posted, and that the catalog lacks, lapses after a day.

**Tests.** `MirrorTest`, `AlertmanagerTest.aPageThatTheCatalogDoesNotKnowEndsUnlessItIsAnotherClusters` and `PagesWithoutRowsTest.anAdoptedPageWaitsForEveryMissingServerAndThenEnds`.
