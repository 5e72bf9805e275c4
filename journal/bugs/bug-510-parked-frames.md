# Bug 510: one relay could park 512 MB of frames on a coordinator

Found by the review of security that examined bbc28c73.

**How it showed.** A zone's 16 links each sent two frames of 16 MiB after a gap that was never filled. A coordinator of 512 MB ended with `OutOfMemoryError`.

**Cause.** The limit on frames that are out of order was for each link, and frames that were half sent had none.

**Fix.** Both are charged to the zone's `RelayQuota`, which allows 40 MiB over all its links. The link that goes beyond that is broken. A relay's frame that is meant for peers is now refused before it is decoded.

**Test.** `RelayQuotaTest.theFramesThatAZoneParksOnAllItsLinksAreLimitedTogether`.

**Cost.** None.

**Attack.** The script is clean. A review followed each way in which a link can end, also in the middle of a frame, and found none that leaves the zone charged. A relay's links that never send a frame now count as [newcomers](bug-501-unfinished-requests.md).
