# Bug 1706: an inventory of over 8 MiB was always refused

Shown on real processes by an independent test of the catalog's storage.

**Cause.** A request's next step was charged to its queue before the last step's bytes were released.

**Fix.** `FairQueue` releases the bytes before it completes the result.

**Test.** `FairQueueTest.aLargeRequestMayPassTheSameQueueTwice`.

**Cost.** None.
