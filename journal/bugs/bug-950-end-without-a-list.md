# Bug 950: an episode without its list ended while a server at fault was silent

Found in a review of the fixes of pages.

**How it showed.** The catalog was more than half full, and so kept an episode without its list of the excused. Both coordinators saw it begin, but only one heard a certain server. That server fell silent, and the page was resolved.

**The cause.** The fix of [402](bug-402-silence-resolves-a-page.md). A coordinator opens an episode again if its end overlooked a member that it heard. This end listed nobody, which was taken to mean that it overlooked nobody.

**The fix.** Such an end counts at a coordinator only once an answer of its own, for that instant or a later one, lacks no member that it heard while the group fired. Otherwise it opens the episode again.
It may then end that one by its own witnesses, which the coordinator that made the first end may not.

**The tests.** `EpisodeRacesTest.anEpisodeWithoutItsListOutlastsTheSilenceOfAServerThatOneCoordinatorHeard` failed before. The random histories of that class now run without room for lists too.

**The cost.** If one coordinator lacks a bystander at the beat at which another ends such an episode, the page is resolved for a moment and starts again, until the first hears that server.

**The attack** was not independent, with those histories, and found nothing more. A review then found [bug 957](bug-957-innocent-server-at-fault-again.md) beside it, in which the coordinator that knows better has restarted.

**Test today.** `PageRacesTest.aRowWithoutItsListOutlastsTheSilenceOfAServerThatOneCoordinatorHeard`.
