# Bug 1654: a late list of new servers makes queries unavailable

When a zone's list of new servers was late, every query that might select them was unavailable for a beat or two.

Found by the bench.

**Cause.** `ZoneLists.learnLate` only counts the new runs. Naming them was tried, and gave two queries different members at one beat.

**Fix.** `learnLate` is deleted, so a late list names its runs. An answer that came before it now [says that it lacks that list](bug-1611-late-list-is-not-awaited.md), so the two do not contradict each other.

**Test.** `LateListTest.aQueryThatIsAnsweredAfterTheListHasComeMissesIt`.
