# Bug 1882: one bad id ended a whole watch

Found by an independent test of the clients.

**How it showed.** After `watch.add` of an id of 101 bytes, the watch got no answer from its next coordinator.

**Cause.** A coordinator refuses the whole stream, and the client tried again for ever.

**Fix.** Both clients refuse such an id when it is given.

**Test.** `WatchTest.anIdThatNoQueryCanHaveIsRefusedAndHarmsNoOther`, and its like in Python's `test_client.py`.

**Cost.** None.
