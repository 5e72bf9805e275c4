# Bug 957: a server stayed innocent although a coordinator had heard it at fault again

Found in a review of the fixes of pages.

**How it showed.** One silent server held the page of a max. Both coordinators heard another to be well. Only one of them heard it at fault next, and then it fell silent.
That coordinator was restarted. When the first server returned, the other answered `clear` and resolved the page.

**The cause.** A firing during an open [episode](bug-402-silence-resolves-a-page.md) changed nothing in the catalog. So it was lost in any restart, however much later, and not only in a crash before a write.

**The fix.** When the group of such an alert stops firing and is not clear, its episode or overflow records the latest instant at which it fired. No member that was missing then counts as innocent.
Nor do a coordinator's own witnesses stand in for an episode's list if it did not see that firing.

**The tests.** `EpisodeRacesTest.aServerThatOneCoordinatorHeardAtFaultAgainIsAwaitedAfterItsRestart` failed before, with room, without room for lists, and without any. It also shows that a server which was not at fault again holds nothing.

**The cost.** One more write each time that a tolerant max, min or `count > 0` goes from firing to unknown. An episode has eight more bytes in `RecordEpisodes` and in the snapshot.
An overflow has one such instant for all of its slots, so a firing at one site can make another wait for a bystander. A crash within a beat of the firing still loses it, which is the rest of bug 402.

**The attack** was not independent, with the existing random histories and the model, and found nothing more.

**Test today.** `PageRacesTest.aServerThatOneCoordinatorHeardAtFaultAgainIsAwaitedAfterItsRestart`.
