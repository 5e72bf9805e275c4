# Bug 835: an overflow can outlast its incident for good

This bug is open. It makes alerts unknown and holds pages open, and makes none wrongly clear.

**How it shows.** 2,100 groups of a sum fired at one site. A server of another site, which had no part in that, went silent before the first site had wholly recovered. The alert stayed unknown until it returned.
With 2,000 groups it was clear. By the same rule, while some group always lacks a server or is undecided, the overflow never ends, and each new episode of the query excuses only whom the overflow does.

**The cause.** The fix of [402](bug-402-silence-resolves-a-page.md). An overflow does not say which groups it stands for, so it ends only when all are clear at one instant.

**What a fix needs.** A coordinator cannot let a group go because it has once seen it clear. Another may since have seen it fire, and that leaves no trace in an overflow that is already open.
The catalog would need an overflow for each group of members, or the time of the latest firing that found no room. Either changes its format and the races between coordinators, and has not been built.
To undo the fix would bring back an alert that is clear while its server at fault is silent, which is worse. Deleting the query removes its overflow.

**Test.** `EpisodeOverflowTest.outagesThatOverlapDoNotHoldAnOverflow` is expected to fail. The test before it has the same outages with room for every episode.
