# Bug 1853: an apply that failed undid the rollback after it

Found by an independent test of the clients.

**How it showed.** A held write arrived after a later command had found nothing to change.

**Cause.** The later command wrote nothing that the held write could conflict with.

**Fix.** Each command begins a plan, which makes all writes of earlier plans stale. Writing unchanged queries again was rejected, since it would not stop a held creation. The stored version is 10 for the new kinds of write.

**Test.** `WriteOrderTest.aPlanEndsTheWritesOfEarlierPlansAndNoOthers`.

**Cost.** One write for each command. Commands that run at once make each other read again.
