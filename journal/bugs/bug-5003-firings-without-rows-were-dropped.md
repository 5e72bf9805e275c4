# Bugs 5003, 5004, 5051, 5055, 5303, 5305, 5306, 5308, 5309, 5311, 5313, 5316 and 5651: firings without rows were dropped

Found by the independent recorder, and by independent tests of regions, of paging and of untraced leads. A page that opened in a cut or an outage was resolved, though its server was still at fault or had died so.

| bug | what lost the firing |
| --- | --- |
| 5003, 5051, 5303 | a snapshot of the catalog |
| 5055, 5305 | a new `for` or `keep_firing_for` |
| 5306 | the dismissal of a hung evaluator |
| 5004, 5308, 5313 | a restart, after which a saved page counted only once its alert had an answer that was not `unavailable` |
| 5311 | a restart, since a firing under an existing row was not saved, and its server was excused again |
| 5651 | an open row in a copy that had missed that row's end |
| 5316 | nothing: a coordinator that had not answered the alert never had it, and said `clear` |

In 5309 a saved firing was kept too long. A waiting row hid its page's end, so a later spike paged before its `for`.

**Cause.** A firing lived in whichever of five places had last handled it, and each had its own reasons to forget.

**Fix.** [One store of firings](../one-store-of-firings.md), which only the catalog empties. That entry has the costs.

**Tests.** `FiringsOfARegionTest`, `PagesWithoutRowsTest`, `RandomFiringsTest` and `EvaluatorsTest.aPageWithoutARowOutlastsTheDismissalOfItsEvaluator`.
