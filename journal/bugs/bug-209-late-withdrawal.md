# Bug 209: a Java watch kept an expired answer

Found by the review of alerts and clients that examined bbc28c73.

**How it showed.** While the name server was silent, a bounded answer stood for 18 s past its expiry. After a listener threw an `Error`, other answers stood for good.

**Cause.** The JDK looks up a name on the thread that begins an exchange, which was the one that withdraws answers. The token's supplier ran there too, and all listeners shared a few threads. Only a `RuntimeException` was caught.

**Fix.** Every exchange begins on one of the `SpareThreads`, a pool that grows as needed, and watches run there too. Whatever a listener throws is caught. Expiry is checked before each event, and not only after each batch.

**The attack.** Both original cases were run again, with a silent name server and a listener that throws, and each answer was withdrawn in time. A review of the changes found no other call that can hold up a withdrawal. A busy common pool did fail requests, which is [bug 710](bug-710-busy-common-pool.md).

**Cost.** A process may have a thread for each watch that is busy at one moment. Calls still come one at a time, so a listener that blocks hears of its own withdrawals only when it returns.

**Tests.** `WithdrawalTest`.
