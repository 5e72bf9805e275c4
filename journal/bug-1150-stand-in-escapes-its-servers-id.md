# Bug 1150: selectors by `instance` missed a server's stand-in

**How it showed.** Found by a tester of the fix of bug 1071, with real processes. An enrolled server got a mistake in a pinned label. `sum(m{instance=~"s0|s2"})` was bounded at 100 for a true 1000, and a firing alert cleared.
If the same configuration lacked a gauge, that gauge's sums were bounded without the server, even after the label was corrected.

**Cause.** A stand-in's labels `id` and `instance` were its own id. That was so for every kind of stand-in, but the fix of 1071 also took out the server's entry, and with it the record of the server's metrics.

**Fix.** Those two labels of a stand-in are its server's id, and a server's own alert waits while its stand-in is missing. A server and the stand-in for its refused new labels pass their metrics on to each other.

**Test.** `FleetTest.aStandInIsSelectedByItsServersId`, for each kind, and `aServerKeepsItsGaugesThroughARefusalOfItsLabels`. Both fail without the fix. The wait of a server's own alert has no test of its own yet.

**Cost.** While an id is claimed twice, the queries that select or group by it miss the second claimant, though the first still counts. A stand-in can no longer be selected by its own id.

**Still open.** A stand-in's id is a hash if the server's id and the zone's name are together over 88 bytes (a few more or less by its kind), and cannot be split if the zone's name has an `@`. Neither fix then applies.
The roster would have to carry the server's id beside the stand-in's, which has not been tried. `FleetTest.aStandInIsSelectedByItsServersIdHoweverLong` is expected to fail.
