# Bug 2620: a tolerant query of a rare series stayed unusable while servers came and went

Found by a measurement of what the fixes of tolerances cost.

**How it showed.** In `bench --series --living --sources 12000 --queries 5000 --seed 44013`, alerts for single customers were 19.9% usable. Before the fix of [bug 1743](bug-1743-tolerance-hides-the-holders.md) they were 100%.

**Cause.** `LostSeries` puts a fall of the holders' count down to the servers that go missing at that beat. When one of those reported or left, the loss passed to whoever had just gone missing.
In a fleet that always has new servers it never ended, and no record could clear a server whose windows were still filling.
Nor was the loss limited to what its suspects could have had. Just after these queries were put, one count fell from 1,134 to 68, and 11 servers were blamed for 1,066 holders.
The first count was the same for every customer, so it seems to be a shared term's upper bound. Holders that really stop having a series start the same chain.

**Fix.** A server that has just joined the fleet takes on a loss only if a count falls at that very beat, when it may replace a holder. A server that was already enrolled still does, since it may have died as another returned.
In a term without keys, no more holders are lost than there are suspects.

**What was rejected.** Never blaming a new server. A sum would then be usable at a part of its value while most of its holders were replaced at once.

**Failed attempt.** A first version took a server for new only if it had not been missing before. But a new server is often missing for a beat before it is on the roster.

**Tests.** `RecordedHoldersTest.aFallOfTheHoldersIsNotHandedOnFromOneNewServerToTheNext` and `aMissingServerIsBlamedForNoMoreThanOneHolder`.
In one run each at 5,000 sources and 2,500 queries, these alerts went from 31.3% usable to 98.5%. The machine was busy, and the second replay fell 4.9 s behind, which fails the bench.
In [three runs](../cost-of-the-fixes.md) of `8b587f37` at 12,000 sources they were 78 to 85% usable, against 100% at `149041e4`. The rest is [bug 2691](bug-2691-rare-series-still-often-unusable.md).

**Cost.** While anything is lost, a coordinator copies one bit for each server at each evaluation. New servers that join at the beat of a fall are still suspected until their windows fill.
