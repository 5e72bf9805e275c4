# Bug 853: a rotation breaks the connections between the catalog's members

**Open.** `leeway keys rotate switch` breaks the catalog's connections for a moment, and can cost an election. Rotate while all the members are up.

Found in a review of the limits and the keys.

**How it shows.** SECURITY.md promises that a rotation breaks no connection. After `switch`, each follower hangs up on its leader, and so on its clients, and connects again.
`MemberTlsTest.aRotationBreaksNoConnectionToAMember` shows it.

**Cause.** That is how [the fix of bug 513](bug-513-open-links-keep-old-certificates.md) tells honest members from a thief with an old key. The fix is kept, since a thief's connection that outlives a rotation is worse.

**What it costs.** With one of three real members down, `switch` cost an election of 0.4 s. All 214 reads during the three steps were bounded.

**What was weighed.** A link shows its new certificate in a frame, with a proof that covers the connection's TLS secret. ZooKeeper's protocol has no room for such a frame, so the proof would have to go by the status port,
and name the connection. Its sockets are the JDK's, which in version 17 tell no secret of a session. A proof that named a connection by its addresses would also vouch for a thief who sits between two members.

**What is left to try.** Give each process a key of its own for these connections, and have it endorse that key anew after each rotation. Members of version 5 would refuse such a key.
