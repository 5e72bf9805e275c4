# Bug 2347: a server with very many names with a colon stops no reader

[Profiles](../profiles.md) replaced the watches and their limits. A server that cannot list its names makes every reader use its fallback. It now also stops a reader that has none, if the reader may select it.
That was held back for fear that one agent could stop them all. But few readers lack a fallback, and a stopped one raises `LeewayAlertUnknown`, where one that goes on is silently short.
`ManyNamesTest.aServerWithTooManyNamesStopsAReaderThatHasNoFallback` shows it. The rest of this entry tells of the earlier fix.

Shown on real processes by an independent test of alerts.

**Cause.** A server with over 500 names with a colon, as a federation page may have, was over the limit in [the shared watch](bug-2231-watches-filled-the-coordinator.md), which counts as no sighting.

**Fix.** An agent no longer cuts that list. Beyond 250 names or 10,000 characters it gives their digests (`NameDigests`), which fit however many there are. Coordinators and `leeway apply` take a name whose digest is there as given. The digests are values of the same label, so no format changed.

**Why the rest stays.** Coordinators tell each other only that a member is over some limit. To count that as a sighting would let one busy agent, or one token's excess, stop every reader in the fleet.

**Test.** `QueryScriptsTest.aReaderIsStoppedByAServerWithManyNames` and `aServerWithManyNamesStopsNoReaderOfAnother`, `ApplyRulesTest.readersSeeTheSeriesOfAServerThatGivesOnlyDigestsOfItsNames`, and `NameDigestsTest`.

**Cost.** A name that only shares a digest stops its readers until their file is applied again. By calculation that is one name in 8,000 if a server has 2,000 such names, one in 100 at 2,700, and half or more beyond that.

**Test today.** `ManyNamesTest.aServerWithTooManyNamesHasEveryReaderUseItsFallback` and `QueryScriptsTest.aReaderIsStoppedByAServerWithTooManySeriesOfItsName`.
