# Bug 1623: an innocent dead server holds a page open after a failover

**Fixed.** The relay and the owner each refill the other with [the last reports](../last-reports.md), so only the loss of both loses them. The rest of this entry is of the time before.

After a zone changes its coordinator, a server that died innocently during an incident holds the page open. A change of relay does the same if over 64 are dead, or the zone's owner does not answer the alert. Retire the servers in the page's `waiting_for`, or put them in maintenance.

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** A relay vouches only for the values of its present session, since another relay may have heard later ones.

**Fix.** While an alert pages, a zone's owner copies the last values of its dead members. It uses a copy if the relay has no value, and it has missed the server at every beat since.

**Why the rest stays.** Any other coordinator misses a beat when the owner dies. The owner may have heard the server at fault in that beat, and told a client so, without any write. A copy would then end a page that must stay.

**Failed attempt.** Using the relay's value of an earlier session passed the marked test. But it ended the page of a server that the relay's partner had since heard at fault (`aRelaysOldValueEndsNoPageOfAServerThatItsPartnerHeardLater`), and failed `PageOverflowTest.aGroupWithoutRoomIsAwaitedAfterARestart`.

**Test.** `PagesEndOnEvidenceTest.anInnocentDeathHoldsNoPageOpenThroughARestartOfItsRelay` and `PagesEndOnEvidenceTest.aDeadServerCountsAsItWasLastHeardThroughARestartOfItsRelay`. `PagesEndOnEvidenceTest.anInnocentDeathHoldsNoPageOpenThroughARestartOfItsCoordinator` now passes.

**Cost.** Each coordinator recalls at most one more server a beat for each tolerant alert that pages.
