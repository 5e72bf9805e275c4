# Bug 1310: the fix of 1302 kept a listed server out of a zone with other pins

Found by a test of the fix of 1302, with real processes.

**How it showed.** A listed server moved to another zone, and was retired as the documents say. Its new zone was refused it for `site=a`, which the inventory did not say, and both sites' sums stayed widened. The answers were true. No release had it for longer than until the next load.

**Cause.** A zone's pins were held against the labels of the retired entry, which include its former agent's. A load used to wipe those, and no longer does.

**Fix.** They are held against the inventory's labels, as `docs/membership.md` says.

**Test.** `StolenCredentialTest.pinsDoNotKeepOutAListedServerForALabelThatOnlyItsFormerAgentGaveIt`.

**Cost.** If the inventory gives a server no pinned label, any zone may enrol it once it is retired, as any may before it first enrols.

**The first case again.** The server enrolled in its new zone at the beat of its retirement, and both sums were bounded.
