# Bug 2035: a server that fell silent with the one at fault kept its page open

Found by an independent test of the fix of bug 1743.

**How it showed.** Two servers fell silent in one beat. The one with errors returned without them, but the page of `sum(errors{code="500"}) > 0` waited for the other.

**Cause.** Counts do not say which of the two had the series, so `LostSeries` put the loss down to the one that was still silent.

**Fix.** The [relay's record](bug-2030-holders-that-were-never-seen.md) says that the silent one had no such series.

**Failed attempts.** Taking one off the loss for each suspect that returns ended the page. It also fired `absent` when the other server returned first, which is bug 1749. Leaving a sole holder's page to the rule of last values did not cover a loss of several groups.

**Tests.** `tolerance-of-a-shared-silence.test` and `QueryScriptsTest.pagesOfSeveralGroupsEndWhenTheirCulpritReturnsFirst`.

**Cost.** That of bug 2030.

**After a change of relay** the record is gone, and the page ends on the zone's owner's copy. That is bug 1623's fix, and has its limits. `QueryScriptsTest.aPageEndsWhenItsCulpritReturnsFirstToANewRelay` shows it.
