# Bug 3973: a server that was refused an expected id counts twice

It is open. The interval is true, but `members` and `missing` are one too many. This broke `Membership` at e913d2fc1:

    ./leeway simulate --seed 3973168 --hardship CUT_REGIONS

**Cause.** The inventory expected `s10` beyond its zone's pins. The relay listed two of its runs, one as `ID_TAKEN` and one as `JOINING`. `UndescribedMembers.find` takes the first for a rival,
and the second for the expected server under other labels, so a query of that zone counts both.

**Why it is not mended.** All runs of the id could be taken for the rival once one is refused. But a run is also `ID_TAKEN` when it has another key than a living one, and those are two servers.
The list does not say which refusal it was, and to count one too few is the worse fault.

**Test.** `SharedIdTest.aClaimantOfAnExpectedIdCountsOnceWhileOneOfItsRunsAwaitsItsRefusal` is expected to fail.
