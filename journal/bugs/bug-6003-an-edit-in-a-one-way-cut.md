# Bug 6003: one edit during a one-way cut stops a region's answers

*Open.* No mend has been tried.

Found by an independent check of a record against the promises.

**How it shows.** Nothing gets out of a region, which still receives. One of its queries is edited in the first moments. All of its queries are then unconfirmed inside, and silent outside.

**Cause.** The relays hear that the new revision is required. Their coordinator must ask for the entry, and cannot.

**A mend to try.** Send the missing entries with the requirement.

**Test.** `CutRegionTest.anEditAtTheStartOfAOneWayCutStopsNoOtherQuery`, which is expected to fail.
