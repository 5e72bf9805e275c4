# Bug 4160: each spike had the amended roster derived again

Found in the profile of 240,000 servers on four coordinators.

**How it showed.** After a 12 s outage of the catalog, the usable share fell to a quarter, and it had not recovered when the run ended. Shedding did not help.

**Cause.** A notice needs the roster at the two ends of its spike. `DerivedRosters` kept its last eight results by instant, so each spike walked every zone's amendments, and pushed the beats' rosters out.
Each derivation also put all members of every changed zone in a set. That was half of the thread, and none of it belongs to a query that could be shed.

**Fix.** A result is kept for the whole span between two changes of an amendment or ends of maintenance. The set has only the members that have left their zones.

**Test.** `DerivedRostersTest` counts the derivations.
