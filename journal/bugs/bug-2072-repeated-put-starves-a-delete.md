# Bug 2072: a repeated put kept an admin from deleting the query

Found by an independent check of a record against the promises.

**How it showed.** A token repeated an unchanged put 16 times a second, and every try of a distant admin's delete was stale.

**Cause.** A write is stale if its thing was written during its round trip, and nothing kept one token from filling every such interval.

**Fix.** After fifty writes of one thing, a token that is not an admin's gets one a second, and 503 for the rest. Delaying them was tried first, but clients give up a try after a second and add another. Letting the admin's delete ignore other writes was rejected, since one that is held up would undo an acknowledged put. Not counting unchanged puts was rejected too: they end a client's earlier tries, and changing ones would starve the delete as well.

**Test.** `AccessTest.aTokenThatRepeatsOneWriteLeavesTimeForOthersToMakeTheirs`.

**Cost.** Such writes are slower. This fix alone could still starve an admin with a long round trip, which that of [bug 2113](bug-2113-writes-within-the-limit-starve.md) has mended.
