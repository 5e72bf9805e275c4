# Bug 2760: a rolling restart of coordinators let a former holder in maintenance hold back a true `absent`

**Partly open.** A server in maintenance that once had a series can hold back the page of its `absent` until the window ends. That happens if the coordinators restart during the rule's `for`, and the later holder has been retired or lost the series over 15 minutes before. Check such a rule after a restart.

[Profiles](../profiles.md) mended the restarts of relays. `anAbsentFiresAfterARestartThoughItsLastHolderWasRetired` is expected to fail. The rest of this entry tells of the earlier fix.

Found by an independent test of restarts and restores, with real processes. It is the rest of [bug 2731](bug-2731-restart-holds-back-absent.md).

**How it showed.** One server was in maintenance. The only other with the series was down while three coordinators were restarted one at a time, and returned without them. Nothing paged.

**Cause.** The relays were asked once, and only when each server in service had lost the series. One that was silent had not yet been heard to lose them, and its loss went unrecorded if it returned in a later session. A server of which the relay had only the names of the metrics could never be succeeded.

**Fix.** `FormerHolders` also asks for each server's last values. A relay compares a returning server's report with the values that it kept from earlier sessions. Names alone no longer count once a server in service is known to have had the series, unless the catalog records that server as the holder.

**Why the rest stays.** No relay then has any record of the later holder, so the relays' evidence is the same as if the server in maintenance had been the last. An attempt in code paged whenever the relay had only names and the catalog no record. In the simulator, this case then fired, but so did an ordinary maintenance of the only holder, once relays and coordinators had restarted. There is no record before the rule's `for` has run, nor for a server that died well before its maintenance, so it was not kept.

**Tests.** In `QueryScriptsTest`, `anAbsentFiresIfItsLastHolderWasSilentThroughARestartOfTheCoordinators`, `anAbsentFiresIfItsLastHolderReturnedWithoutItsSeriesBeforeARestartOfTheCoordinators` and `anAbsentFiresThoughARelayHasOnlyTheNamesOfAFormerHolderInMaintenance` failed before. `anAbsentFiresIfItsLastHolderLostItsSeriesDuringARestartOfRelaysAndCoordinators` is expected to fail.

**Cost.** Two records of each member are asked for, where one was. After a restart of the coordinators, an `absent` pages for a holder in maintenance of which the relay has only names and the catalog no record, if a server in service once had the series.
