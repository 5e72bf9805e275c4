# Bug 513: new pins and dropped keys did not apply to open links

This bug is mended for links, and open for the catalog.

**How it showed.** After `leeway keys zone` changed a zone's pins, its coordinator went on admitting and refusing by the old ones until the relay reconnected. A thief's link outlived `rotate drop`.

**Cause.** A link took its peer's identity from the handshake, once.

**Fix.** To dial again would widen answers in every rotation. So an end whose certificate is replaced sends `NewCertificate` on its open links, signed by the new key. The peer adopts it if the authority issued it for the same role and zone.
Each end checks its peer again whenever the authority changes, and breaks the link after two seconds of distrust.

**Test.** `OpenLinksTest`. `SealedFleetTest` shows that a rotation still widens no answer.

**Cost.** A new frame in version 6. The link of a version 5 peer is broken once at `drop`, and dialled again.

**What is left.** ZooKeeper's connections are not checked again (`MemberTlsTest.aRotationEndsAThiefsOpenConnection`). And whoever has a coordinator's old key is sent the signatures during the rotation, and could replay them.
So after a theft of those folders the processes must still be restarted.
