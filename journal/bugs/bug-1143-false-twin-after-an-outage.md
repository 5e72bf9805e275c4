# Bug 1143: a server that was relabelled during an outage had a stand-in for a twin

**How it showed.** Found by the independent check of the promises, with real processes. In the recorder's seed 9310, a server restarted with other labels while the whole cluster was starting and one relay was cut off.
For 16 s it had a `~duplicate` stand-in, so answers were widened and counted a member too many. In the record, the server's entry and its stand-in have the same labels from the second beat on.

**Cause.** An owner can hear of one new run twice: as a relabelling, and as a twin, either from the standby or from a relay that heard it before its present turn. It compares the twin with its own copy of the catalog, which may lack the relabelling that it has just proposed.
A relabelling removes the server's stand-ins, but this one came after it in the log. It then stayed until a relay had found it unclaimed for two leases under one owner.
The record does not say which relay told of the twin.

**Fix.** The catalog, which sees the commands in order, takes no stand-in for a twin that its source's entry in the same zone describes. Either order now ends with the new entry alone.

**Test.** `RelabellingTest.aServerThatIsRelabelledThroughASlowCatalogIsNotItsOwnTwin` fails without the fix. `aServerThatIsRelabelledDuringAnOutageSoonCountsOnce` covers the other order, which was right before.

**Attacked.** A restore gives the server whose entry it replaces a stand-in in the same command, when the roster still describes that server. That stand-in is kept. So is one with series that the entry lacks.

**Cost.** None. A relabelling that a relay heard before its turn still gets a stand-in until the server's next report, since [either description may be the newer](../../docs/membership.md#joining).
