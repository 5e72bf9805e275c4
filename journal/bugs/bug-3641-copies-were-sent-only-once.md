# Bug 3641: hours and transitions could stay on one disk

Admitted by the author of the timeline.

**Cause.** Copies went once, from a queue in memory. A stop, an overflow, or the loss of either disk left one copy for up to 35 days, so a second loss weeks later lost history.

**Fix.** Each folder has a random number, which the timelines exchange every 30 s, and a time until which all was copied. `CopyMender` sends again from that time after a start or an overflow, and
from the beginning when a peer's number changes or the peer is forgotten. A receiver leaves out what it has.

**Rejected.** A cursor for each peer refills a lost copy, but not a lost original, unless every entry says whose it is. Sending all that one holds needs no such mark.

**Tests.** `TimelineTest.copiesThatWereNotSentBeforeAStopAreSentAfterIt`, `whatALostDiskHeldIsCopiedAgainBeforeTheNextIsLost`, `theCopiesOfACoordinatorThatIsForgottenAreMadeAgain` and `aCopyThatIsSentAgainIsNotStoredAgain`.

**Cost.** After a lost disk, copies are themselves copied, so each coordinator holds one more peer's share. The pass was not timed at full size.

A folder also takes a new number when a file of hours or transitions is found damaged, which was part of bug 3646. It does not remember which files those were, so each restart can start a pass again until they have expired.

A folder that is put back from an old snapshot started no pass until [bug 5462](bug-5462-copies-of-the-history.md) was mended.
