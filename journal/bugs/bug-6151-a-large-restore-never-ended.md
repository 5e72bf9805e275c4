# Bug 6151: a large restore never ended

Found by [the round trip of the largest catalog](../whole-backups.md#the-size). One restore ended the coordinator for lack of heap. A smaller one stopped at 160 of 20,000 queries, and so did each retry.

**Causes.**

- The parsed backup stayed in memory beside the catalog, and a snapshot took over three times its size while it was encoded.
- Each alert with a page looked through all 60,000 distinct profiles every few seconds, to learn whether its metrics are pushed. 160 such alerts took most of the coordinator's thread.
- One write that was then late failed the whole restore, which the client began again.
- After those were mended, a backup beside a snapshot ended the coordinator once in two rounds. Java 17 collects nothing while a thread compresses, and gave up the snapshot's 282 MB after two such waits.

**Fix.** A restore drops each command once it is written, and repeats a late one. A retry joins the restore that is still running. Snapshots are encoded and compressed in pieces, and one of over 64 MB is encoded twice so that it is held only once. The `leeway` script lets an allocation wait 100 times. The catalog counts the profiles in which a name may be pushed.

**Cost.** A coordinator that loses the catalog during a restore says so after about 16 s, and not 2 s.

**Tests.** `PiecesTest` and `PushedNamesTest`. Only `testing/upgrade/largest.py` shows the rest, and CI does not run it.
