# Bug 5057: a replacement with the same id acknowledged for a process that was only cut off

**Found by** an independent test of regions.

**How it showed.** A region looked dead, so its coordinator, or one of its relays, was started elsewhere under the same id. A pending bound got a 200, while the region stayed bounded by the old one.
With both coordinators running after healing, the two evicted the healthy ones again and again.

**Cause.** A coordinator's position and a relay's requirement were credited to an id, whichever process had it.

**Fix.** A coordinator that announces a new address forgets its former process, which is named `ID@ADDRESS` until every zone's witnesses have outdated it. It tells no position until the catalog lists it at its own address.
It is a newcomer, so it acknowledges nothing until an established one has read of it. The former process falls silent once it reads of that. After 8 s it stops if the new one is active, and otherwise takes its id back.
At first it stopped at once, which left nobody when the replacement had been stopped before the healing.
 A relay's hello has a hash of its host's name and its address, which is recorded with its id, so one that starts elsewhere is another witness.

**Cost.** After a coordinator has moved, writes wait for witnesses until one of each zone has been told. If all the others are down, it acknowledges nothing until one returns or they are forgotten. If both relays of a zone move while a coordinator is dead, that zone's writes are pending until it is forgotten, as with new ids.

**What is left.** A coordinator on another machine that takes over the old one's advertised name is taken for the same. Namesakes of all the coordinators [admitted themselves](bug-6600-namesakes-of-all-admit-themselves.md).

**Tests.** `PendingWritesTest.aCoordinatorThatStartsElsewhereDoesNotSpeakForOneThatIsCutOff`, its twin for a relay, and `WitnessesTest.aCoordinatorStopsOnceAnotherHasStartedUnderItsId`.
