# Bug 835: an overflow could outlast its incident for good

Found in a review of the fixes of pages.

**How it showed.** 2,100 groups of a sum fired at one site. A server of another site, which had no part in that, went silent before the first site had wholly recovered. The alert stayed unknown until it returned.
With 2,000 groups it was clear. By the same rule, while some group always lacked a server or was undecided, the overflow never ended, and each new episode of the query excused only whom the overflow did.

**The cause.** The fix of [402](bug-402-silence-resolves-a-page.md). An overflow did not say which groups it stood for, so it ended only when all were clear at one instant.

**The fix.** An overflow has an `OverflowScope`: 2,048 slots, to which groups are hashed by their server labels. A slot opens when one of its groups fires without room, and the members that it lacks then are excused.
It closes when its own groups are clear. Groups of series that have the same server labels have the same members, so a slot waits for no more than an episode of one of them would. Other slots are not concerned at all.
A coordinator that knows of a firing which the closing overlooked opens the slot again. If the roster changes which labels are the servers', every slot counts as open.

**The tests.** `EpisodeOverflowTest.outagesThatOverlapDoNotHoldAnOverflow` failed before. `OverflowRacesTest` has three sites, coordinators that hear different servers, and writes that overtake each other.
It demands an open slot while a server at fault is silent, and the overflow's end although some site lacks a server at every beat.

**The cost.** `RecordEpisodes` and the snapshot have the scope, of about 512 bytes at most for each alert that has overflowed. Two sites that share a slot wait for each other's servers.
When the lists of all overflows have filled their megabyte, a slot also waits for the servers that were dead before it opened, as an episode without its list does.

**The attack** was not independent. Before, a coordinator kept a firing without room that another had shown to be over, and could begin its episode once there was room. It now forgets it.

**A second attack** read the slots for races between a closing and an opening, and ran 3,000 histories of three sites with sends at any moment. It found no slot that stayed open or was lost,
but it found bugs [955](bug-955-page-without-room-ended-in-ignorance.md) and [957](bug-957-innocent-server-at-fault-again.md).

**Test today.** `PageOverflowTest.outagesThatOverlapDoNotHoldAnOverflow`.
