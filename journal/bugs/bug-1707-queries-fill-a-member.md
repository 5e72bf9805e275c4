# Bug 1707: admitted queries filled a catalog member's heap

Shown on real processes by an independent test of the catalog's storage.

**Cause.** Labels and annotations were priced by the character, and stored by the byte. Chinese text took three times the room that it paid for.

**Fix.** They are priced by the stored byte. A member with a quarter of a coordinator's heap, as in the packages, then holds what can be admitted. Admission still does not know the members' heaps.

**Test.** `MetadataCostTest`.

**Cost.** Fewer queries with long annotations outside ASCII fit.
