# Bug 1303: coordinators of two versions cannot answer a query whose label one server lacks

What this entry leaves open was ended by [one-version](../one-version.md).

Found by a test of the operator's tools, with real processes.

This bug is open. No answer is wrong.

**How it shows.** One of five servers lacked the label `pool`, and one of two coordinators had been upgraded from bbc28c73. The upgraded one gave no answer to `sum(temp{pool="p"}) > 100`, and the other called healthy servers silent. The alert did not page until the upgrade was over, though `LeewayAlertUnknown` did.

**Cause.** Since the fix of [202](bug-202-meaning-of-labels.md), such a query is split into other terms, and a coordinator of version 5 does not summarise its zones for those. Nor does an upgraded one summarise the old terms.

**Why it has not been mended.** The old terms are the ones that gave wrong answers, and old coordinators cannot be changed. So an upgraded one cannot answer for their zones, and if it gave them the old terms they would be bounded and perhaps wrong.

**What does help.** With the old coordinator drained, the upgraded one owned every zone. The query was then bounded there, and the alert paged.

**Test.** `ChangedServersTest.coordinatorsOfBothVersionsAgreeOnTheTermsOfAQueryWhoseLabelOneServerLacks` is expected to fail. It passes if every server has the label.

## A review of the argument

It had an independent review. **It is sound while an old coordinator owns a zone.** What is left to try is to make the remedy automatic, so that upgraded coordinators take every zone while such a query stands.
That could put a whole fleet on the first of them, which is why it is left to the operator.

**Test today.** Coordinators and relays of two versions [no longer run together](../one-version.md), so the code for that has gone, with its tests.
