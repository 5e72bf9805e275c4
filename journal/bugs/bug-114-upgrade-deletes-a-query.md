# Bug 114: the upgrade from 0.1.0 deleted a query

Found by the review of the catalog that examined bbc28c73.

**How it showed.** 1,200 servers had their own label `instance`, with two values. After the upgrade, the acknowledged `max(m) by (instance) > 90` was gone.

**Cause.** The put was still in the log, and its replay was judged by today's rules. `instance` is now the id, so it made over 1,000 groups and was refused.

**Fix.** A request knows whether release 0.1.0 wrote it. Such a put that names `instance` is judged by `FirstReleaseRules`, which read it as a label. So a put that
0.1.0 accepted stays, and one that it refused for its groups or its patterns is still refused.

**Test.** `CatalogUpgradeTest.aPutOfCommitFa388a0IsJudgedByItsOwnRules`.

**Cost.** None. The budget for `every` is not checked again for such a put, so one that 0.1.0 refused only for that would now be kept.

**Attack.** A review read the rules again and repeated the upgrade from 0.1.0 with real processes, and found nothing. A coordinator of bbc28c73 that replays the same log still drops the query.

**Test today.** An old catalog is [now converted](../one-version.md), and this case has no test of its own. The nearest is `StoredDataTest.itsCatalogOpensWholeAndStaysSoThroughARestart`.
