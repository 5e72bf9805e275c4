# Bug 106: an old write undid an acknowledged one

*Superseded by [writes-name-what-they-replace](../writes-name-what-they-replace.md).*

Found by the reviews of the catalog, of the limits that the documents admitted and of alerts and clients that examined bbc28c73.

**How it showed.** A put waited in a paused coordinator while its client went on elsewhere and changed the bound again. When the coordinator woke, the old
bound came back. That took either 100,000 other writes, or a client that had given the first put up and sent it again under a new key.

**Cause.** Only the `Idempotency-Key` stood between a late try and the catalog. Keys are forgotten, and a key that was never recorded stops nothing.

**Fix.** `WriteOrder` numbers the writes of clients, and keeps the number of each subject's last write. Each try names a number from before it was sent, and is refused
as `stale_write` if its subject has a higher one. Whatever the client wrote afterwards has a higher number, so no clock is involved. A client that still waits tries
again with the new number. A subject that has been forgotten counts as written when it was forgotten.

The libraries send the number. For plain HTTP, `WriteSequence` takes one from before the connection's previous request, or from a few turns of a timer before the connection was accepted.
`OrderedWrites` retries for such a client while its connection is open, unless 50,000 writes have followed.

A deadline in each write was the alternative. It trusts two clocks, and a client would have to wait it out before its next write.

**The attack** found four faults, which are mended.

- The third try of a plain request was lenient, so a pause just then could still undo a later write. No try is lenient now.
- A token that kept writing one query made every try of anyone else stale, so that an administrator could neither change nor delete it. While its client is connected, a stale try is now
  made again, and yields only to writes of its own token. A delete of a query that does not exist is never stale.
- A write that a coordinator encoded in version 5, just as the catalog went to 6, was not checked at all. It now counts as following no write.
- The coordinators' own writes for alerts made the beginning of a restore stale, each time after its whole upload.

Seven kinds of plain write were then held by each of two real coordinators in turn, both with a retry under the same key and with none, and none undid a later write.
Beside a coordinator of bbc28c73, keys still protected all but loads of the inventory, which need version 6.

**A second attack** checked the claim that nothing could stop a plain try that a proxy delivers once its key is forgotten. The claim was wrong. It would take a list of every key to accept
all new writes too, but to refuse all late ones takes only a Bloom filter. `UndatedKeys` keeps one for each token, of the writes that had a key and no `Leeway-After-Sequence`. A write that is in it, and
whose outcome is forgotten, gets a 409. The attack also removed the check for a closed connection, and the test of an abandoned write failed as it should.

**A third attack** found that the filters never emptied, which is [bug 825](bug-825-full-filter-refuses-new-writes.md). They now keep a key for at least a day. It found no other harm.
Both libraries, and so the command line, send the header with every key, and the console sends no key, so none of their writes meets a filter. A filter depends only on the log, and is written in order,
so replicas agree. Snapshots are stored in chunks and read with no limit on elements, so none is too large to load.

**What is left.** If no try of a plain write was ever made, or it has no key, the catalog has never heard of it. When a proxy delivers it, it is the same, byte for byte, as an honest new write, and arrives in the same state.
Only refusing every write without the header could stop it, and that would end plain HTTP. `ProxiedWritesTest` shows it. Keys from before version 6 are not in the filter,
and nor, in a busy catalog, are those of over a day or two ago: `WriteOrderTest.aPlainTryIsRefusedHoweverLongAProxyHeldIt`.

### Why the rest cannot be mended

Take a client that puts 5%, gives that up while a proxy holds it, and puts 1%. Take another that puts 1% and then 5%. The coordinator receives the same bytes at the same times from both, and must refuse the last write of one and make that of the other.
The only cautious answer is to refuse every plain write that changes something, which no healthy client could get past without the header. A key that was tried once could be recognised for ever, but only by a catalog that grows without a limit,
and every coordinator and member holds the catalog in memory. With a limit, it must in the end either forget a key or refuse every new one.

A review agreed. The two clients differ only in what they meant, which a plain request does not carry. It also read the hashes that replaced the filters: a key enters them only together with its outcome, so no first try is refused.

### Cost and tests

**Cost.** Version 6 of the log and the snapshot, with up to 480 KB more in a snapshot. A write takes a second round trip and two more log entries if its subject was written since the client's last reply, as for
a command that changes an existing query. A plain write takes one more entry if its subject was written in the last three seconds, and more under contention. It gets a 503 if 16 retries all lose to writes of its own token. With 4, 8 and 32 clients
that wrote one query without a break, that was 0%, 2% and 49% of writes. It also gets one if its connection was idle through 50,000 writes, or its coordinator has only just loaded a catalog that has had so many, and its subject may have been written meanwhile.

The filters have since been [replaced by hashes of the keys](bug-825-full-filter-refuses-new-writes.md).

**Tests.** `LateWritesTest`, `ProxiedWritesTest`, `WriteOrderTest`, `AccessTest.aTokenThatKeepsWritingAQueryCannotKeepAnotherFromChangingIt`, and `test_a_stale_write_is_sent_again_with_the_latest_sequence` in Python.

**Test today.** `LateWritesTest.aPutThatFailedCannotUndoALaterOne` and `WriteOrderTest.aPlainTryIsRefusedHoweverLongAProxyHeldIt`.
