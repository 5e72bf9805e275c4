# Bug 3973: a server that was refused an expected id counts twice

The interval was true, but `members` and `missing` were one too many. This broke `Membership` at e913d2fc1:

    ./leeway simulate --seed 3973168 --hardship CUT_REGIONS

**Cause.** The inventory expected `s10` beyond its zone's pins. The relay listed two of its runs, one as `ID_TAKEN` and one as `JOINING`. `UndescribedMembers.find` takes the first for a rival,
and the second for the expected server under other labels, so a query of that zone counts both.

**Wrong guess.** That the list does not say whether the catalog refused a run or its relay found that another key has its id. A relay says that only of a run with no key, and the catalog refuses only runs that have one.

**Fix.** The catalog refuses an id to a whole zone. So once one run with a key is `ID_TAKEN`, no other run of that id in the zone is taken for the server that the inventory expects.

**Test.** `SharedIdTest.aClaimantOfAnExpectedIdCountsOnceWhileOneOfItsRunsAwaitsItsRefusal`.
