# Bug 3302: an agent of version 11 was sent a long list for ever, and is said to be warming up

Found on real processes, with an agent of 295e4b20d.

**How it showed.** With a list of 1,000 values, the old agent refused about 1,200 datagrams a minute. It was rightly missing from that query, but as `warming_up`.

**Cause.** The relay sent the list's pieces again after each report that lacked the expression. And a report has one reason for all that it lacks, which for version 11 is usually a short wait.

**The fix.** Pieces go only to agents of version 12 and later. The relay gives an older one's lack of a long expression the reason `agent_outdated`.

**Tests.** `OldAgentTest.oneOfVersion11IsMissingFromALongListAndIsSentNoneOfItsPieces` and `oneOfVersion11IsCalledOutdatedForALongList`.
