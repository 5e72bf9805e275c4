# Bug 2760: a rolling restart of coordinators let a former holder in maintenance hold back a true `absent`

[Profiles](../profiles.md) mended the restarts of relays. A former profile now stays while a server that has one of its lost names has been in maintenance since before its end (`RestingProfiles`).
A retired server leaves such a profile, with its labels and the beat at which it was last heard, unless a server in service is just like it. Dating it by its retirement would page in maintenance whenever a long dead server was retired.
Two other ways were rejected on paper. An answer could read when the alert's wait began, but no answer may depend on a page. The start of maintenance could record who else had the series, which is a search of the fleet for each deploy.

Three kinds of later holder were still forgotten, and the same rule now covers them. A retired server's gauges go into the profile that it leaves. A lost value of a label counts as a lost name does.
A backup has the retired servers' records.

The rest of this entry tells of the earlier fix.

Found by an independent test of restarts and restores, with real processes. It is the rest of [bug 2731](bug-2731-restart-holds-back-absent.md).

**How it showed.** One server was in maintenance. The only other with the series was down while three coordinators were restarted one at a time, and returned without them. Nothing paged.

**Cause.** The relays were asked once, and only when each server in service had lost the series. One that was silent had not yet been heard to lose them, and its loss went unrecorded if it returned in a later session. A server of which the relay had only the names of the metrics could never be succeeded.

**Fix.** `FormerHolders` also asks for each server's last values. A relay compares a returning server's report with the values that it kept from earlier sessions. Names alone no longer count once a server in service is known to have had the series, unless the catalog records that server as the holder.

**Why the rest stays.** No relay then has any record of the later holder, so the relays' evidence is the same as if the server in maintenance had been the last. An attempt in code paged whenever the relay had only names and the catalog no record. In the simulator, this case then fired, but so did an ordinary maintenance of the only holder, once relays and coordinators had restarted. There is no record before the rule's `for` has run, nor for a server that died well before its maintenance, so it was not kept.

**Tests.** In `QueryScriptsTest`, `anAbsentFiresIfItsLastHolderWasSilentThroughARestartOfTheCoordinators`, `anAbsentFiresIfItsLastHolderReturnedWithoutItsSeriesBeforeARestartOfTheCoordinators` and `anAbsentFiresThoughARelayHasOnlyTheNamesOfAFormerHolderInMaintenance` failed before. `anAbsentFiresIfItsLastHolderLostItsSeriesDuringARestartOfRelaysAndCoordinators` is expected to fail.

**Cost.** Two records of each member are asked for, where one was. After a restart of the coordinators, an `absent` pages for a holder in maintenance of which the relay has only names and the catalog no record, if a server in service once had the series.

**Test today.** `absent-after-a-later-holder.test` and `QueryScriptsTest.anAbsentFiresAfterARestartThoughItsLastHolderWasRetired`. For the three kinds, `QueryScriptsTest.anAbsentOfAGaugeFiresAfterARestartThoughItsLastHolderWasRetired`, `absent-after-a-later-value.test` and `RandomBackupsTest.aRestoreKeepsWhoHadTheSeriesOfAnAbsentLast`.
