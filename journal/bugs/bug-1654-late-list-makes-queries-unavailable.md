# Bug 1654: a late list of new servers makes queries unavailable

**Open.** When a zone's list of new servers is late, as after a cut, every query that may select them is unavailable (`not_enrolled`) for a beat or two, whatever its tolerance. Wait for the next answer.

Found by the bench.

**Cause.** `ZoneLists.learnLate` only counts the new runs. Naming them was tried, and gave two queries different members at one beat.

**Test.** `LateListTest.aQueryThatIsAnsweredAfterTheListHasComeMissesIt` is expected to fail.
