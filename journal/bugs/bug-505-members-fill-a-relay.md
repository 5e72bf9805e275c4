# Bug 505: admitted queries of one gauge made a relay run out of memory

Found by the review of links that examined bbc28c73.

**How it showed.** With 15,010 servers in one zone and 5,000 queries `count(m > N)`, a relay of 256 MB ended with `OutOfMemoryError`, and again after a restart.

**Cause.** `Columns` indexed every subject by every member, and built a second copy at each change. Nothing limited how many members a zone's subjects had together.

**Fix.** The relay indexes 256 sources at a time, while it makes a digest (`SubjectsBySource`). `ZonePlan` gives a zone's subjects 12 million members in all, and one token half of that. A new subject may take a hundredth of what is left,
so small ones still fit when large ones do not. A term that is left out is `over_limit` in that zone, and is added by itself once there is room.

**Test.** `ZoneLimitTest.theNewestLargeTermsAreOverTheLimitUntilThereIsRoomAndASmallOneIsNot` and `oneTokenCannotTakeAllTheRoom`.

**Cost.** A zone of 1,000 servers serves about 11,900 terms that select all of it, and one of 15,000 about 700. A token that is not an admin's has half.

**Attack.** The script is clean. Its queries share one selector, so a review put 1,000 sums that each had their own, over 15,010 servers. The relay lived, and the newest were `over_limit`, but 188 MB of its 256 were in use.
The machine was too busy for those servers to be heard. Zones of 200 servers use a twelfth of this one at most.

The limit did not follow the heap, although a relay inside an agent has only 128 MB. A relay now tells its heap in its heartbeats, and is given one member for each 20 bytes, up to the 12 million.
One that has not told, as in version 5, is taken to have 64 MB. `RelayMemoryTest.aRelayIsGivenNoMoreMembersThanItsHeapHoldsAndALargerOneTakesTheRest` shows this.

A further review, by reading only, looked at a relay that has not told its heap, or is of version 5, and found nothing.

**Together with series.** This limit and [those on series](bug-504-rankings-fill-a-relay.md) were separate. In a relay's own classes, 700 sums over 15,000 servers were measured at 133 MB, and the servers at 15 MB. Series were allowed 144 MB more,
of a heap of 256. Reports and keys now each have a quarter of what the members leave (`Columns.memberBytes`), which in that zone is 24 MB.
`RelayMemoryTest.seriesHaveOnlyTheRoomThatTheMembersOfSubjectsLeave` failed before, for both. The cost is that many queries of gauges in a very large zone leave less room for series: a million members take 6% of it.
No real relay was run with all the limits full at once.

**At the brief's size.** A review counted the members in the `kestrel` workload, seed 3101. Its largest site has 830 servers, which are members 116,000 times over. That is a fiftieth of one token's room at a packaged relay,
a fourteenth at one of version 5, and under 1% of the room for series. Even if each of 5,000 terms of one token selected the whole zone, a packaged relay would serve 1,150 servers, one inside an agent 570, and one of version 5 320
(`ZoneLimitTest.oneTokenHasRoomForAFleetsQueries`). With a zone for each region, the largest would have 1.75 million members. That fits a packaged relay, but is just over one token's room at one of version 5, until it is upgraded.
