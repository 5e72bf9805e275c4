# Bug 2230: series that a reader of a recorded name does not select stopped it

**Mended.** A reader goes by its [fallback](../profiles.md#recorded-names) while servers have the name, and so does not stop. The rest of this entry tells of the earlier fix.

Shown on real processes by an independent test of the fix of [bug 1855](bug-1855-recorded-name-hides-series.md). An alert on `busy{site="ams"}` paged nobody once a server of another site gave `busy`.

**Cause.** The watch knew the name, and not the reader's tests.

**Fix.** `recorded (busy{site="ams"})` keeps the tests. The watch is grouped by their labels, and only a group that passes them stops the reader.
A watch for each selector was rejected, since readers that test a label of series would each add a term of the whole fleet.

**Failed attempt.** A watch of its own for each tested name with a colon passed the marked test, but brought back [bug 2231](bug-2231-watches-filled-the-coordinator.md) (`namesWithAColonShareOneWatch`). It cannot be opened only after a sighting, since every coordinator must derive the same terms from the catalog.

**Test.** `recorded-names.test`, and `ApplyRulesTest.aReaderKeepsItsOwnMembersAndNamesWhatItWouldRead`. `QueryScriptsTest.aReaderOfANameWithAColonIsNotStoppedBySeriesOfAnotherDisk` is expected to fail.

**Cost.** The work at each beat must stay small. So each group is tested once for each reader. Patterns of over 200 instructions and tests after the fourth count as passed, as do all tests of a name with over 128 groups. Under a name with a colon, only tests of servers' labels other than `instance` count.
Such a reader is still unavailable until its file is applied again.

**Test today.** `QueryScriptsTest.aReaderOfANameWithAColonIsNotStoppedBySeriesOfAnotherDisk` and `recorded-names.test`.
