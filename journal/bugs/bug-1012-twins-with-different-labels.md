# Bug 1012: of two twins with different labels, one vanished from bounded answers

*Mended since, by [runs and the list in the digest](../who-counts.md). This entry describes the code before that.*

**How it showed.** Found by a test of relays and membership, with real processes. A second agent with the id of a healthy server, and another `pool`, started in the same zone. The sum of the first one's pool was then bounded at zero, with no member, for good.

**Cause.** The second agent's first hello looks like a restart, and relabels the source. Twins may not relabel it back, and the roster has one description for each id. Only a twin in another zone got a stand-in.

**Fix.** A relay tells its owner of twins that the roster does not describe (`RosterRequests.twins`, protocol version 6), and the owner enrols a stand-in for the one that differs. So the queries of both miss a member.
The stand-in stays until the source is heard alone and as the roster describes it, so it outlasts a silence of both.

**Test.** `RelabellingTest.twinsAreMissingUnderBothTheirLabelsUntilOneStops` and `twinsThatAreCutOffStayMissingUnderBothTheirLabels`.

The original script now passes. The first server is still left out at the one beat at which the two are first heard to alternate, which is [bug 1243](bug-1243-twin-taken-for-a-restart.md).

**Cost.** One more frame a beat while there are such twins. The queries of the one that stops are widened for two or three leases longer. A restart with new labels that is mistaken for twins, through a delayed datagram, costs the same.

## More than two sets of labels

A source had one stand-in in its zone, so of three twins with three sets of labels one was left out. A relay now remembers the latest nine descriptions of each source (`OtherDescriptions`), and each that the entry lacks gets a stand-in, up to eight.
The second is `ID@ZONE~2~duplicate`. The test is `manyTwinsAreMissingUnderAllTheirLabelsUntilOneIsLeft`.

**Still open.** Of ten or more twins with as many sets of labels, nine are missing members at a time (`tenTwinsAreMissingUnderAllTheirLabels`, expected to fail).
A stand-in for each description would let one server's key fill its zone, so there must be some limit. Beyond it every query that the zone's pins allow could be made unavailable, which would let one server's key do that.

That was tried with the `Crowd` of bug 212, and taken out: an owner that was told of more than eight unlike twins made the queries that may select them unavailable. With 10 and with 15 twins in the simulation, queries were still bounded without one of them at about every other beat.
A relay passes on only its latest nine descriptions, so the owner seldom sees too many, and never all. The relay would have to sum up every description that it drops, and the catalog keep that for twins that fall silent.
Such a fix is possible, but it lets one server's key make unavailable the queries of any label that its twins lack or vary, which [SECURITY.md](../../SECURITY.md) rules out.

## A review of the argument

It had a second independent review. **It is sound against a summary of labels,** which must take in queries that select no twin. **One fix is left to try.** The relay could pass on every description, at a limited rate, and the owner match each with the standing queries and keep only which of them it touched.
That takes room for each query and none for each twin, and costs only queries that do include that id. It would still miss a query that is put after the twin has fallen silent.
