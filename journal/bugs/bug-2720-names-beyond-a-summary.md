# Bug 2720: a reader of a recorded name misses it among very many names

**Mended.** [Profiles](../profiles.md) replaced the shared watch, and no summary has to hold the names. The rest of this entry was written while it was open.

Found in the simulation by the author of the fix of [bug 2721](bug-2721-many-digests-stop-every-reader.md).

**How it showed.** With 100 such servers, three of eight readers of names that servers gave stayed bounded. With 60, all were stopped.

**Cause.** All those names share one watch, whose summary is cut at 200,000 bytes. `Sightings` knows only the names and the digests that are listed.

**Failed attempt.** A summary that was cut counted as a sighting of every name. All eight readers were then stopped, but so was one of a name that no server had, and for good. One team's servers could so stop every reader in the fleet.

**Test.** `ManyNamesTest.aNameStopsItsReaderHoweverManyTheFleetHas` is expected to fail.
