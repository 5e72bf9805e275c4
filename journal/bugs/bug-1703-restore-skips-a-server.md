# Bug 1703: a restore left out a server whose id another zone had enrolled

Shown on real processes by an independent test of the operator's tools.

**Cause.** A restore enrolled its servers as agents do, and that skips an id that is in another zone.

**Fix.** The restore is refused before it changes anything, and names the ids. The first attempt let the backup win. A second independent test then showed the mirror image:
a server that had really moved, and was silent, was taken out of its zone. Only the operator can tell the two apart.

**Test.** `FleetTest.aRestoreRefusesAnIdThatAnotherZoneHasEnrolled`.

**Cost.** Such a restore needs a step by the operator. The log has a new command, since old entries must replay as they did.
