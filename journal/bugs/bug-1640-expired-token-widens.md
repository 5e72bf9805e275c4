# Bug 1640: an expired join token still makes missing members

**Fixed** as far as it can be, by [tokens that are limited, and revoked alone](../join-tokens.md). The rest is [what no design can see](../../docs/guarantees.md#what-no-design-can-see).

Found by a review of the documents and the journal.

**How it showed.** Requests for over 500 ids overflow a zone's list, and the queries that may select the rest are unavailable.

**Cause.** A real server with an expired token must be missed (bug 1401), and a thief's request has the same bytes.

**Fix.** Four were worked out, and none was kept, since each is wrong about real servers. To ignore a token some time after its expiry
leaves out every server of an image that has it. To drop the requests beyond the 500th leaves some out of bounded answers. To limit the ids
at one address leaves out containers behind one host, and addresses can be forged. To widen over the known servers, and name the zone, gives
an interval that is known to lack members. A true interval over any number of unknown servers says no more than `unavailable` does.

To count the unnamed as missing members was worked out too. It needs their number for each set of labels, and the sender chooses the labels, so over 500 sets overflow that list as
well. Nor is there always a number: a relay keeps a limited count of ids, and says only that it is crowded beyond that. It would help only an honest image with an expired token, whose 500
missing servers are already beyond an ordinary tolerance.

**Failed attempt.** A relay listed no expired request beyond the 500th. No server was then unnamed, but 500 made-up ids removed a real server with an expired token from the list, with nothing to show for it. A thief could so make answers wrong, and not just unavailable.
`HeardRunsTest.madeUpIdsHideNoRealServerWhoseTokenHasExpired` failed with that change.

**Test.** `HeardRunsTest.anExpiredTokenLeavesNoServerUnnamed` shows the rest, for a token with no limit, and is expected to fail. `JoinServerTest.anExpiredTokenGivesNoMorePlacesThanItsLimitAndMakesNoMissingMemberOnceRevoked` passes. Since [bug 5409](bug-5409-beyond-max-servers.md), a token's limit no longer limits its missing members.
