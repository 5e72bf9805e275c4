# Bug 1012: of two twins with different labels, one vanished from bounded answers

**How it showed.** Found by a tester of relays and membership, with real processes. A second agent with the id of a healthy server, and another `pool`, started in the same zone. The sum of the first one's pool was then bounded at zero, with no member, for good.

**Cause.** The second agent's first hello looks like a restart, and relabels the source. Twins may not relabel it back, and the roster has one description for each id. Only a twin in another zone got a stand-in.

**Fix.** A relay tells its owner of twins that the roster does not describe (`RosterRequests.twins`, protocol version 6), and the owner enrols a stand-in for the one that differs. So the queries of both miss a member.
The stand-in stays until the source is heard alone and as the roster describes it, so it outlasts a silence of both.

**Test.** `RelabellingTest.twinsAreMissingUnderBothTheirLabelsUntilOneStops` and `twinsThatAreCutOffStayMissingUnderBothTheirLabels`.

The tester's script now passes. The first server is still left out at the one beat at which the two are first heard to alternate, when an answer need only be true to one of them.

**Cost.** One more frame a beat while there are such twins. The queries of the one that stops are widened for two or three leases longer. A restart with new labels that is mistaken for twins, through a delayed datagram, costs the same.

**Still open.** A source has one stand-in in its zone, so of three twins with three sets of labels one is left out (`threeTwinsAreMissingUnderAllTheirLabels`, expected to fail).
A stand-in for each description would let one server's key fill its zone, so there must be some limit. A higher one has not been built.
