# Bug 925: during an upgrade, a write that was made could be refused as if it had not been

Found in a review of the fixes of the catalog.

**How it showed.** It was found by reading the fix of [bug 107](bug-107-late-load.md). A client sends a load of the inventory to a coordinator of version 5, which makes it but whose reply is lost.
The client tries an upgraded one, with the same key, and gets a 409 with `conflict`. That code promises that nothing was changed. The same held for a restore and for a change of the settings.

**Cause.** The refusal comes before the catalog is asked, and a load of version 5 leaves no record by which its retry could be known.

**Fix.** The refusal is still a 409, so that the client does not go on to an old coordinator. Its code is `uncertain`, and its message says that this try changed nothing, but that one at an old coordinator may count.

**Cost.** A first try is told `uncertain` too.

**Test.** `UnfinishedUpgradeTest.aRefusalDoesNotSayThatTheWriteWasNotMade`. A real coordinator gave that reply beside one of bbc28c73, and took the load as soon as the other was upgraded.

**Test today.** Coordinators and relays of two versions [no longer run together](../one-version.md), so the code for that has gone, with its tests.
