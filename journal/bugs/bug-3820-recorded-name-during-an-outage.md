# Bug 3820: a reader left out a recorded name's series for a whole outage of the catalog

Found by reading, while looking at [bug 1855](bug-1855-recorded-name-hides-series.md), and shown in the simulation.

**How it showed.** While the catalog took no writes, a server came to give a series of 950 under a recorded name. Its reader stayed bounded at 10.

**Cause.** Readers went by the catalog's profiles alone. That was harmless while no answer was given without the catalog.
A relay also held a new profile for up to 200 ms after another, so even with the catalog a report could count before its names did.

**Fix.** A zone's owner tells every coordinator of the recorded names that its servers have gained (`NewNames`), at once and at each beat until the catalog has them. Their readers are unavailable meanwhile.
A relay sends the profiles that it has before any digest, and links keep their order, so a name is known wherever its report counts.

A mark in each partial would have been lost when the zone fell silent. The owner's own word is not.

**Tests.** `RecordedNamesTest.aNameThatComesDuringAnOutageOfTheCatalogStopsItsReader` and `aMembersNewNameCountsWithItsReportThoughItsRelayHasJustToldOfAnother`.
