# Bug 2129: a copy that had run apart erased the good folders during an epoch with no transaction

Shown on real processes by an independent test of the fix of bug 1603: 10 of 10 acknowledged queries were gone.

**Cause.** A copy was known by its lack of the majority's last transaction. Before any coordinator connects, the latest epoch has none, so the copy was let into elections.

**Fix.** The last transaction is found through the epochs that have none. And a member that has once found that its folder ran apart stays out, since a follower learns of a new epoch a moment late.

**Test.** `StatusSurveyTest.aCopyThatHasRunApartIsAStrangerThoughTheOthersEpochHasNoTransaction`.

**Cost.** None was seen.
