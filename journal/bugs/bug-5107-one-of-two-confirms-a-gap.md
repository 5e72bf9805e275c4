# Bug 5107: steps that were lost with one disk passed for a gap

**Found by** an independent test of windows.

**Symptom.** One coordinator was stopped while a spike paged, and the other's host was then lost. The first came back, and called the day's peak clear.

**Cause.** Evicted coordinators had no vote, so one alone was over half.

**Mend.** A gap needs over half of all that are listed.

**Cost.** While half of the coordinators are evicted, a missed step is lost, and its windows clear no alert until one returns or is removed.

**Test.** `KeeperTest.oneKeeperOfTwoConfirmsNoGapThoughTheOtherHasBeenEvicted`.
