# Bug 1013: an agent that restarted during a failover stayed with the replaced relay

**How it showed.** Found by a test of relays and membership, with real processes. A zone's active relay lost its coordinators, and an agent restarted before the standby took over.
The server was `source_silent` for the whole cut. If it had new labels, bounded answers of those left it out.

**Cause.** The standby ignored the agent's hello, and knew only its old port. The replaced relay served the agent, and could not pass its address on. The fix of [bug 880](bug-880-new-server-at-a-replaced-relay.md) covers only servers that are not enrolled.

**Fix.** A standby keeps the address of a hello. In case that is lost, a relay without an owner also sends an agent to look for another if its address is so new that it may not have been passed on (`SourceTable.isNews`).

**Test.** `RelabellingTest.anAgentThatRestartsDuringAFailoverFindsTheRelayThatTookOver`.

**Cost.** While its relay has no owner, an agent that started since about six seconds before says hello after each report. The others send no more than before.
If the standby missed the hello, the server is missing, and its new labels are unknown, until the replaced relay gives up its link.
