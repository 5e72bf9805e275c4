# Bug 5409: a server beyond `--max-servers` was left out

Found by a review of admitted faults, and shown by an independent test of the API. Three servers had 100 each and a token for two. The sum was a bounded 200 with nobody missing.

**Cause.** `JoinServer` took an authentic token with no room for a wrong one, on purpose, to limit what a thief can do (bug 1640).

**Fix.** The request still gets no key, and the same reply. Its server is listed as `TOKEN_USED_UP`, so it is missing and the status warns of it.

Listing only some such ids was considered and dropped. A widened interval would then be false beyond that number.

**Cost.** The thief of a limited token can now make a zone's queries unavailable with over 500 ids until `revoke-join`, as the thief of an unlimited one always could. Each relay still counts a token's keys by itself.

**Test.** `JoinServerTest.aServerBeyondATokensLimitGetsNoKeyAndIsToldOf`. [An older test changed](../changed-checks.md).
