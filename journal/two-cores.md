# The fault tests on two cores

**The problem.** With TLS on, `CatalogDiskLossIT` and `FaultsIT` failed on two cores, though never with a wrong answer. Even in a run
that passed, fewer than 25 of 200 queries were getting bounded answers for the first 22 s. Sampling each thread's CPU showed the clients'
socket thread still taking 60% of a core 8 s after the last fault. Reading the client gave three ways in which slow handshakes caused more handshakes:

- Watches connected all at once, so their handshakes were all late, were given up after 0.8 s, and were begun again.
- A handshake counted as uncertainty about the coordinator's clock, and a stream with over 0.4 s of it is opened anew.
- While the catalog holds an election every coordinator is unhealthy, and each watch tried all of them, and then one a second.

**What we did.** The watches of a process share a `ConnectionLimiter` to each coordinator. Four connect at a time, and the wait is not held
against the coordinator so long as others are getting through. Nobody leaves a stream for a coordinator that was heard to be
unhealthy in the last 0.5 s. Uncertainty is counted from when the request's body leaves. A coordinator also pauses between probes of a
catalog member for four times what a probe took, since those are handshakes too. The changes were measured only together.

Four at a time turned out to be a bug 80 ms away, where an opening is mostly waiting: 125 watches took 5 s to move. The number now grows
for as long as openings are slow but getting no slower.

We did not try a pool for the handshakes, our first guess. On two cores it would add no capacity, and all would still finish late.

| queries with a bounded answer in the 1.8 s from, of about 200 | 9 s | 14 s | 20 s | 25 s | 29 s | 34 s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 8 | 16 | 10 | 16 | 64 | 200 |
| after | 68 | 200 | 202 | 200 | 204 | 203 |
| after, with the machine busier | 0 | 2 | 0 | 120 | 92 | 200 |

Each row is one run, on two cores of a shared machine, with catalog members killed at 6, 16 and 24 s.

**What still fails.** Two runs of `CatalogDiskLossIT` with some or all of these changes had about one core, the other being taken by
other work, and both left writes unacknowledged. Members that are starved for 0.6 s hold an election, and each election costs handshakes.

**The ten minutes.** `mvn verify` took over 11 minutes on those cores, and now takes 8 min 19 s; the load around them differed.
Maven and most tests do without the optimising compiler, which had been taking a core. The planted bugs (85 s) moved to `.ci/run`.
Some 200 s are fault tests that wait in real time.

**One core, looked at again.** `CatalogDiskLossIT` still fails there, and the elections are not why. The bench allows 8.7 s between
launching the relays, fleet and clients and the first step, and on one core those four JVMs need 12 to 17 s. So the faults fall on a
system that is still being set up. The first member to be restarted needs some 3 s of the processor, and has not had them when the
second is killed 8 s later. The guard then keeps it out, as it must, and the catalog is down for about 30 s, which is longer than a
client retries. Nothing acknowledged was lost. As an experiment we waited for the relays and then 20 s more before the first step. The same
workload on the same core then had every write acknowledged and was 99.7% bounded. We have left the test as it is. A member now pauses between its surveys of the others, and [no longer saves a snapshot at each write](catalog-stalls.md); those were not enough.

## To repeat it

    taskset -c 0,1 mvn verify
