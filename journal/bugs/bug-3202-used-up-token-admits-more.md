# Bug 3202: a join token that was used up admitted more servers after a relay's restart

Found by an independent test of [limited tokens](../join-tokens.md), with real processes. No release had it.

**How it showed.** A token for two servers had enrolled two, and a third was refused. The relay restarted, and the third enrolled.

**Cause.** The third went on asking, and got a place while the new relay had no roster. The roster was consulted only for an id that had no place.

**Fix.** It is consulted for every request that would be served, and enrolled servers take the first places. A refusal still costs no search.

**Test.** `JoinServerTest.anIdThatAsksBeforeTheRosterIsKnownTakesNoPlaceOfAnEnrolledOne`.
