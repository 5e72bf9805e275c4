# Bug 2691: alerts on a rare series were often unusable while servers came and went

Found by [a measurement](../cost-of-the-fixes.md) of `8b587f37`.

**How it showed.** With 12,000 servers that come and go, tolerant alerts on one customer were 78 to 85% usable, against 100% at `149041e4`.

**Cause.** `LostSeries` kept a loss of holders that had never happened, in three ways.

- Until relays list a new query's key, a shared term gives only a ceiling for its holders. One fell from 10,633 to 62, and the nine servers that went missing at that beat were blamed for nine holders.
- A loss passes on to the servers that go missing as its suspects return, which in such a fleet is at every beat. It did so in full even when records had cleared those suspects.
- A fall of one blamed every server that joined at that beat, even if no member had left. No record can clear a new server.

**Fix.** When a ceiling falls by more than all who stopped reporting, those that went missing are suspected until they return, but hand on no loss. Neither does a suspect that its record has cleared.
One new server is blamed for each holder that the count has lost, and no more than the members that have left.

**What was rejected.** Ignoring the fall of a ceiling. A zone with all the holders could then fall silent at that beat unnoticed.

**Tests.** In `RecordedHoldersTest`: `theCeilingThatASharedTermFirstGivesLeavesNoLossToHandOn`, `serversThatRecordsHaveClearedHandOnNoLoss` and `serversThatJoinAsHoldersStopAreNotBlamed`.
`serversThatReplaceMostHoldersAtOnceAreMissedUntilTheyReport` checks what must not be lost.

**On real processes.** The workload of `bench generate --series --living --sources 12000 --queries 5000 --seed 44014 --seconds 30 --warmup 50` was cut to a third of those alerts and one in 23 of the other queries, and run with two coordinators on six cores of a busy machine.

| one run each | usable | the alerts on one customer |
| --- | --- | --- |
| before, with a debug log | 89.03% | 81.86% |
| only the limit on new servers, likewise | 99.84% | 99.89% |
| all three, likewise, while other programs on those cores made zones late | 95.50% | 98.56% |
| all three | 99.97% | 100% |

No run had an offence, but each **failed** because its replay fell 2 to 4 s behind. In [three later runs](../cost-of-the-fixes.md#servers-that-come-and-go-on-the-final-code) of the whole workload, which passed, those alerts were 99.99 to 100% usable.

**Cost.** A server that joins just as another stops having the series, and stays a member, is no longer taken for its successor. A coordinator with a tolerant query of series copies one bit for each server at each instant.
