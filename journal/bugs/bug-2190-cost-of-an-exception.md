# Bug 2190: what an exception cost depended on where it was caught

Found by a review of the code.

**How it showed.** By reading only, since it needs another defect to start it. An exception in a read of the API stopped the coordinator,
and the client then tried the next. One in handling a peer's frame broke only the link, and the coordinator went on with a round that might
be half changed.

**Cause.** There was no one rule.

**Fix.** Work that only reads fails for one item, so `CoordinatorGateway` tells reads from changes. An exception from a peer's frame stops
the process. A relay's frames stay contained by ending its session, since a hostile zone must not be able to stop a coordinator. For the
same reason `TcpLink` still catches exceptions from decoding.

**Test.** `CoordinatorGatewayTest.aReadThatThrowsFailsOnlyItsRequest` and
`ContainedFailureTest.aPeersFrameThatThrowsStopsTheCoordinatorRatherThanOnlyItsLink`.

**Cost.** None.
