# Bug 1073: a server whose twin had gone stayed missing as a duplicate

**How it showed.** Found by the simulation, seed 1 with the hardship `TRENDS`. A server had a twin with other labels for a while, during two failovers of its relays. It stayed `duplicate_source` after the twin had stopped.

**Cause.** A relay takes a message of a run that another has replaced for a sign of twins. It struck a run off that list only when it replaced another in turn.
Since the fix of [bug 1011](bug-1011-returning-relay-undoes-a-relabelling.md) a relay may have forgotten the twin by then, so the surviving run stayed on the list, and each of its reports renewed the verdict.

**Fix.** A run is struck off whenever it is served again.

**Test.** `SourceTableTest.aRunThatReturnsAfterItsTwinWasForgottenIsSoonTrustedAgain`.

**Cost.** None.
