# Bug 4380: a coordinator that heard last of a new lease lost its peers' partials

**Symptom.** `SettingsChangeTest` failed `TrueUnheardZones` once that invariant took the heard zones from the wire. After a change of the lease to 3 s, an answer named three zones as unheard whose partials had arrived.
The answer was widened, not wrong.

**Cause.** Two peers learnt of the lease a millisecond earlier, and sent their partials for a beat of the new timetable. The third coordinator took that instant for one between beats.
When it learnt of the lease, it replaced the round with a beat's, and the partials went with the old round. A peer sends only amendments after its first partial, and they are useless without it.

**Mend.** A round between beats keeps what its peers sent, and the round that replaces it takes that in, as if it had come late. `SettingsChangeTest.aChangeOfTheLeaseListsOnlyTheSilentAsSilent` fails without this.
