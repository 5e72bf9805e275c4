# Bug 2113: a token within its limit still stopped an admin's `apply` and delete

Found by an independent test of the fixes for bugs 2072 and 2073.

**How it showed.** A token began under one plan a second at each of three coordinators, and the `apply` of an admin 150 ms away gave up after 51 s. Unchanged puts did the same to a delete from 380 ms away.

**Cause.** The limit was counted at each coordinator, and no fixed rate leaves a gap as long as every client's round trip.

**Fix.** Every coordinator sees in the log whose write made another token's stale (`WriteTurns`). From the second such write in a row, they all refuse that token's writes of that thing for 2 s. The pause doubles each time, up to 64 s,
and ends when another token has written the thing. Admins never pause. Each write counts once, so nobody can keep a token out by repeating stale tries. No command's outcome changes, and nothing more is stored.

**Test.** `WriteOrderTest.aTokenThatKeepsMakingAnothersPlanStalePausesForEverLonger` and `aPauseEndsOnceTheOtherTokenHasWritten`.

**Cost.** A `write` token that sends a stale try after each write of another's can slow that one's writes of that thing to one in 64 s. Two tokens that write in turn are limited only by their rates.
