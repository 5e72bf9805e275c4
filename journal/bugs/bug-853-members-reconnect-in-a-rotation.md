# Bug 853: a rotation breaks the connections between the catalog's members

Found in a review of the limits and the keys.

**How it shows.** SECURITY.md promises that a rotation breaks no connection. After `switch`, each follower hung up on its leader, and so on its clients, and connected again.

**Cause.** That is how [the fix of bug 513](bug-513-open-links-keep-old-certificates.md) told honest members from a thief with an old key.

With one of three real members down, `switch` cost an election of 0.4 s. All 214 reads during the three steps were bounded.

**What was weighed.** A link shows its new certificate in a frame, with a proof that covers the connection's TLS secret. ZooKeeper's protocol has no room for such a frame, so the proof would have to go by the status port,
and name the connection. Its sockets are the JDK's, which in version 17 tell no secret of a session. A proof that named a connection by its addresses would also vouch for a thief who sits between two members.

**Fix.** Members connect by a key that only their process has (`ProcessKey`), which the key in their file signs. When that file's certificate is dropped, the connection stays
if a member, asked at its status port under a trusted certificate, names the process's key as its own. Nobody names a thief's. The two ends agree on this by ALPN, so members of earlier releases connect as before.

**Test.** `MemberTlsTest.aRotationBreaksNoConnectionToAMember`. `aRotationEndsAThiefsConnectionToAMembersPortAndTheCatalogGoesOn` has a thief with such a key of its own.

**Cost.** A member loads the library for certificates when it starts, which was not timed. ZooKeeper has no setting for ALPN, so one of its fields is set by reflection.
A connection is still broken if its member cannot be asked after `drop`. A key that was read from a member's memory lasts until that member restarts.
