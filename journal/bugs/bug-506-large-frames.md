# Bug 506: an outage, long keys or a large plan made frames that broke healthy links

Found by the reviews of links and of security that examined bbc28c73.

**How it showed.** With 4,000 dead servers and 5,000 queries over them, a partial had 20 MB. Coordinators broke their links to each other, were evicted, and did so again. Long keys from one relay did the same, and so could a first plan.

**Cause.** A partial listed each missing member for each term, a plan took a byte for each member of each group, and keys were limited in number and not in length. A link was broken as soon as 16 MiB were unsent, even before it had connected.

**Fix.** Terms that lack the same members share one list, in memory and on the wire, and dense groups are sent as runs or as a bitmap (`CompactPositions`). A zone's keys may have 5 million characters at one instant, and its further
terms with many keys are `over_limit`. A link may have up to 64 MiB unsent for 3 s. [The limit on a zone's members](bug-505-members-fill-a-relay.md) bounds its plans.

**Test.** `PartialSizeTest`, `ZoneLimitTest.aPlanOfManyLargeSelectionsIsSmall`, and `TcpLinksTest.aBurstOverTheBacklogDoesNotBreakALinkWhosePeerReads`.

**Cost.** `Plan` and `Partial` have a new encoding in version 6. Peers of version 5 are sent the old one. A peer that stops reading is dropped up to 3 s later than before.

**Attack.** Its four scripts are clean. By reading, a digest's lists of members with no value are counted by `Update.fitting`, so they cannot pass the receiver's limit. Frames are still not split: a sender relies on the limits on members and keys to keep them under 64 MiB.

A second review broke that: the limit on keys is for each zone, and seven zones within it made a partial of 80 MB. To split it would not help, since a link allows only 64 MiB unsent.
`PartialRoom` now keeps an instant's keys within 32 MiB, and the terms with the most are `over_limit` (`PartialSizeTest.longKeysInManyZonesStillFitAFrameAndASmallTermLosesNothing`).
Where the keys might pass that, they are encoded once more to measure them.

A further review, by reading only, looked for an entry that overflows and is still sent, or is sent twice, and found none.
