# Bug 211: reads over HTTP went back in time

Found by the reviews of alerts and clients and of the limits that the documents admitted that examined bbc28c73.

**How it showed.** A read at a coordinator that was 0.3 s behind gave an answer a beat older than the read before it. A restarted one gave the time at which the query was put.

**Cause.** A read returned whatever its coordinator had, and could not say what its client had seen.

**Fix.** A read waits for the last beat's answer, since no coordinator can have answered a later beat. An answer for an instant between beats is given only once the catalog has recorded that instant, in `ReadInstants`.
Every read checks the catalog first, so a later one waits for that instant too, and asks for a fresh answer if it must. The reply that there is no answer is stamped likewise.
With `after_us` or `Last-Event-ID` a read waits only for that, and records nothing. The libraries keep order themselves, so only their first read of a query waits.

**The attack.** The first fix counted the instants between beats that a coordinator had itself heard of. After a pause of 0.7 s, 10 of 12 reads of a query with `every 200ms` went back, and so did a read that followed a
fresh one, or a longer lease, and a restart. It also waited for instants that nobody would ever answer, such as a retry that failed. The record in the catalog mends all that, and a change of the lease counts as a read of every query.

**Cost.** A plain read that comes between a beat and its answer waits for that answer: up to 1.1 s when members are missing. It fails with a 503 if none comes in 3 s. The first plain read of each answer between beats
takes an entry in the log. Plain reads can fail for some seconds after a change of the lease.

**Tests.** `ReadOrderTest` and `ReadInstantsTest`.

**A second attack** tried to flood the log. With two real coordinators, up to 100 readers made some 3,000 reads a second, of beats, of 100 queries with `every 200ms`, of fresh answers and of a query with no members.
Reads of beats added no entry, and the others at most 86 a second, since a coordinator has one entry in flight. None of 114,000 reads failed or went back. One read failed just after a change of the lease.

**During an upgrade** no read is recorded, since version 5 has no entry for one. An upgraded coordinator then gives a plain read nothing from before it was sent: the next beat's answer, or under a long lease a fresh one
(`UnfinishedUpgradeTest.aPlainReadIsGivenNothingFromBeforeItWasSent`). That costs such a read up to a beat more. A read at a coordinator of version 5 can go back until it is upgraded.

**A third attack** found that the order had a gap at the end of an upgrade, which is [bug 926](bug-926-read-goes-back-as-an-upgrade-ends.md).

With real processes, an upgraded coordinator beside one of bbc28c73 gave 135 plain reads, most of them with a server dead. None failed or was of an instant before it was sent, and the slowest took 2.0 s.

**Test today.** `ReadOrderTest` and `ReadInstantsTest`. Coordinators and relays of two versions [no longer run together](../one-version.md), so the code for that has gone, with its tests.
