# Bug 4162: a busy coordinator could accept no new link

Found in a run of a million servers.

**How it showed.** For minutes, every dial of one coordinator timed out, while its handshakes took 1.2 cores. An evicted coordinator must reach all the others to join, and so stayed out.

**Cause.** This is inferred, since the backlog was not read. Netty accepts 16 connections at a turn, and the backlog holds 4,096. With long turns, each connection is accepted only after its dialler has given up and dialled again.
Its first message is waiting, so it still costs a handshake, and the backlog never empties.

**Fix.** A turn accepts up to 256.

**Test.** `TcpLinksTest.aBacklogOfConnectionsIsAcceptedInOneTurn`. It shows the turns, and not the collapse.
