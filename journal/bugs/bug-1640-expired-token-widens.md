# Bug 1640: an expired join token still makes missing members

**Open.** An expired join token, or one server's key, can still make missing members, and with over 500 ids makes the zone's queries unavailable. Use `revoke-zone` if one is stolen.

Found by a review of the documents and the journal. [who-counts](../who-counts.md) has what is known of it.

**Test.** It has no marked test yet. `JoinTest.aServerWithAnExpiredTokenIsMissedAndWarnedOfUntilItHasAnother` shows the cause: a real server with such a token must be missed.
