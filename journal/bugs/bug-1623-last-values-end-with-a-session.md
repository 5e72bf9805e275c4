# Bug 1623: an innocent dead server holds a page open after a failover

**Open.** After a zone changes its relay or coordinator, a server that died innocently during an incident holds the page open. Retire the servers in the page's `waiting_for`, or put them in maintenance.

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** A relay vouches only for the values of its present session, since another relay may have heard later ones.

**Fix.** None yet. See the options in [pages](../pages.md).

**Test.** `PagesEndOnEvidenceTest.anInnocentDeathHoldsNoPageOpenThroughARestartOfItsRelay`, which is expected to fail.
