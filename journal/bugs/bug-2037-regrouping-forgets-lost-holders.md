# Bug 2037: a query that is regrouped forgets the holders that it has lost

Found by an independent test of the fix of bug 1743.

**How it showed.** Two of three holders were dead, and `sum by (app) (requests)` was not usable. A server with `app="db"` joined, and it became usable at 100 of 300.

**Cause.** The query then has new groups of members, whose `Holders` did not see the counts fall.

**Fix.** They ask for the [relay's records](bug-2030-holders-that-were-never-seen.md) of the servers that were already missing. That alone failed on real processes once the relay had restarted, so a group that begins to share series also keeps the losses that it had counted.

**Tests.** `QueryScriptsTest.aToleranceIsOfTheHoldersAfterARegrouping` and `RegroupedHoldersTest`.

**Cost.** That of bug 2030.
