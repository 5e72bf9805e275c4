# Bug 313: many grouped queries took a server out of every query

Found by the review of the agent that examined bbc28c73.

**How it showed.** With 200 queries of 400 groups, an unrelated query of a gauge was bounded at 10% of beats.

**Cause.** `ReadingsEncoder` encoded the whole report again for each expression that it dropped, on the thread that renews the lease.

**Fix.** It sizes each expression once, and finds by bisection how many of the smallest fit. It never encodes more values than a report has bytes.

**Test.** `ReadingsEncoderTest`.

**Cost.** None.

**Attack.** With 200 queries of 400 groups the lease held. But the thread that renews it waited for any input's evaluation, whenever a window was taken of a
declared gauge. It now tries again 5 ms later (`HostTroubleTest.reportsGoOnWhileAnInputIsBeingEvaluated`).
