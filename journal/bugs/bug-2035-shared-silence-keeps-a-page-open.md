# Bug 2035: a server that fell silent with the one at fault kept its page open

**Partly open.** If servers fall silent together and take with them all of an aggregate's series, of several servers or groups, its pages can stay open until the last of those servers returns. Put the servers in the page's `waiting_for` in maintenance.

Found by an independent test of the fix of bug 1743.

**How it showed.** Two servers fell silent in one beat. The one with errors returned without them, but the page of `sum(errors{code="500"}) > 0` waited for the other.

**Cause.** Counts do not say which of the two had the series, so `LostSeries` put the loss down to the one that was still silent.

**Fix.** An alert that has fired is cleared only with each missing member counted as it was last heard. So where a page can only be that of a sole holder, `Holders` leaves it to that rule once one of the suspects returns. A loss of several groups may be that of several holders, and is still kept.

**Failed attempt.** Taking one off the loss for each suspect that returns ended the page. It also fired `absent` when the other server returned first, which is bug 1749.

**Test.** `tolerance-of-a-shared-silence.test`. `QueryScriptsTest.pagesOfSeveralGroupsEndWhenTheirCulpritReturnsFirst` is expected to fail.

**Cost.** A look at the alert's pages when such a suspect returns. It was not measured.
