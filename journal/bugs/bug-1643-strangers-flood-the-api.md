# Bug 1643: strangers can flood the API

**Open.** Strangers with no token can flood the API, and from over 1,000 addresses keep honest handshakes from finishing. Keep the API behind a firewall.

Found by a review of the documents and the journal. [SECURITY](../../SECURITY.md) has what is known of it.

**Test.** No small test can show it. It takes a flood from over 1,000 addresses, which no command here makes.
