# Bug 409: a page blamed servers by its former expression

Found by the review of alerts and clients that examined bbc28c73.

**How it showed.** An alert was put again with an expression that has no ranking. Its page went on naming servers that were no longer its members.

**The cause.** The old ranking was used for as long as it existed, and kept for as long as the alert fired.

**The fix.** A ranking that is older than its alert counts only if the alert would ask for the same one. Otherwise it is ignored, and deleted a minute later. Names on a page of a former expression are not carried over.

**The test.** `PageEndsTest`.

**The cost.** None.

**The attack.** A review tried a new bound, a new threshold and a new expression against the rule, by reading, and found nothing. The reported case no longer shows the bug on real processes.

**Test today.** `ServerRankingsTest.aRankingOfAFormerExpressionIsDeleted` and `ServerRankingsTest.onlyTheServersAtFaultAreNamed`.
