# Bug 6003: one edit during a one-way cut stops a region's answers

Found by an independent check of a record against the promises.

**How it shows.** Nothing gets out of a region, which still receives. One of its queries is edited in the first moments. All of its queries are then unconfirmed inside, and silent outside.

**Cause.** The relays hear that the new revision is required. Their coordinator must ask for the entry, and cannot.

**Fix.** A relay is first sent a trial, which requires nothing, and is told the revision only once it has replied (`RelayRequirements`). A region that cannot send is then told nothing, and the write stays pending as in any cut.

**What failed.** [Sending the missing entries ahead of the requirement](../patches/entries-for-late-peers.diff) did not pass the test. They never arrived: a link between coordinators is busy, and with no acknowledgements its TCP window is soon full, while a standby's idle link still has room.

**Cost.** A write for which a coordinator is late takes one more round trip to the relays. A cut that begins between the trial and the requirement, of a region whose coordinator was already late, still stops it.

**On real processes** the region answered through four of four such cuts. In an earlier run, on three cores that other tests shared, it did so through the first cut. In the second it recovered, and was unconfirmed for good from about 18 s.
That has another shape than this bug, which never recovers, but its logs were not kept and it was not traced.

**Test.** `CutRegionTest.anEditAtTheStartOfAOneWayCutStopsNoOtherQuery`.
