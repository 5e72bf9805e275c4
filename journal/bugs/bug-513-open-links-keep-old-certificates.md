# Bug 513: new pins and dropped keys did not apply to open links

Found by the reviews of membership and operations and of the limits that the documents admitted that examined bbc28c73.

**How it showed.** After `leeway keys zone` changed a zone's pins, its coordinator went on admitting and refusing by the old ones until the relay reconnected. A thief's link outlived `rotate drop`.

**Cause.** A link took its peer's identity from the handshake, once.

**Fix.** To dial again would widen answers in every rotation. So an end whose certificate is replaced sends `NewCertificate` on its open links, signed by the new key. The peer adopts it if the authority issued it for the same role and zone.
Each end checks its peer again whenever the authority changes, and breaks the link after two seconds of distrust.

**Test.** `OpenLinksTest`. `SealedFleetTest` shows that a rotation still widens no answer.

**Cost.** A new frame in version 6. The link of a version 5 peer is broken once at `drop`, and dialled again.

**Attack.** A review found three ways past that fix, and each has a test that fails without its remedy.

- The proof was the same on every link, so a thief with a coordinator's old key could record it and send it back. It now covers the connection's TLS secret and which end signs (`OpenLinksTest.aProofThatWasSentOnOneLinkCountsOnNoOther`).
  Only BoringSSL tells that secret. On a platform without it, a link is broken at `switch` and dialled again.
- A thief could resume a TLS session after `drop`, and was heard for two seconds each time. The certificate is now checked before the first frame (`aThiefIsNotHeardByResumingASessionFromBeforeTheRotation`).
- The catalog checked no open connection again. `OpenConnections` now hangs up on clients and members whose certificates are no longer trusted (`MemberTlsTest.aRotationEnds...`).
  So that honest ones are not cut off, a coordinator opens a new session before it closes the old one, and members connect to each other again in turn, 3 s apart.

In a rotation of three real members and two coordinators, all 412 reads were bounded. Each follower leaves its quorum for a moment, and its leader logs an error for that. If two members get their files
about 3 s apart their turns can meet, which costs an election.

**A second attack** found that the renewal of a session made a coordinator [report every member as down](bug-820-members-down-after-a-rotation.md). With that mended, three real members and two coordinators went through
all three steps: 203 writes succeeded, 203 reads were bounded, and the status was healthy after each step.

That followers reconnect broke a promise, which was [bug 853](bug-853-members-reconnect-in-a-rotation.md).
