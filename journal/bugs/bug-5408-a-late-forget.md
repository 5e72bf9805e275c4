# Bug 5408: a retried `source forget` ended a later page

**Found by** an independent test of the clients.

**Symptom.** The command's first try was held up, and its second succeeded. A sender then started, paged and died. The first try arrived, and ended that page.

**Cause.** The request went straight to the agent, and ignored its idempotency key.

**Mend.** Once the agent has confirmed, the key is used up in the catalog, and a try that finds it so does nothing. A coordinator passes an order on only for 5 s after it came, and an agent obeys it only for 5 s more. Dropping only the senders that were silent at the record's stamp was considered, but every input and the agents of earlier releases would have had to learn of it.

**Cost.** The command makes a write. An agent of an earlier release still obeys an order that a relay has held up. A command that timed out may still take effect later, as its exit code says.

**Test.** `TruthfulRepliesTest.aLateTryAtForgettingSendersDoesNotGoToTheAgentAgain` and `PagesOutlastSendersTest.anOperatorsWordThatIsHeldUpOnItsWayToTheAgentEndsNoPage`.
