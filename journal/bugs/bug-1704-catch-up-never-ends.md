# Bug 1704: a member that needed over 5 s to catch up never did

Shown on real processes by an independent test of the catalog's storage.

**Cause.** The leader had one time limit for the whole copy.

**Fix.** The leader waits for as long as the follower says that it is copying. The follower gives up when a read stalls.

**Test.** `MemberLinksTest.aMemberCatchesUpHoweverLongTheCopyTakes`.

**Cost.** One status request a second during a copy.
