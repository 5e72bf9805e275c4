# Bug 212: a server whose enrolment was pending or refused was left out of bounded answers

**How it showed.** A second server started with a value of 500, and the sum stayed bounded at 100 for a beat or two. One whose labels its zone's pins ruled out was left out for good.

**Cause.** A query's members were only those on the roster that counts at the instant, and a change of the roster counts from a beat at least a second ahead.
The link dropped an application with forbidden labels, and nothing recorded it.

**Fix.** When the catalog is confirmed for an instant, `Certifier` finds the `Applicants`: those in the latest roster and not in the one that counts. Each is a missing member of the terms that select it,
with its own range, and makes a group of its own if need be. This needs no new message, and reaches queries that have no other member in the server's zone. A relay passes on a first application at once, where it waited 200 ms.
An applicant with forbidden labels gets a [stand-in](bug-205-agents-that-share-an-id.md) under labels that the pins allow, which the status names. A relay hears only valid keys, so no other can cause either.

**Tests.** `UncountedServersTest`, and `StolenCredentialTest.aServerWithForbiddenLabelsIsMissedOnlyUnderAllowedOnes`. The simulation's truth now demands that every confirmed answer has each applicant that was committed by its instant.
Trials at first broke that: a query's schema was corrected for a later description of an applicant, while an answer still had the earlier one. It must now be exact for both.

**Cost.** Each server that joins widens the queries that select it for one or two beats, and an alert with no tolerance is unknown meanwhile. A query with `by` is unavailable while over 1,000 of its servers or over 20 new groups are joining. Ids that end in `~refused` are reserved.

**Attacks.** A review found three more wrong answers, each now in `ApplicantsTest`.

- *A lost application was never repeated* unless its server was heard again. A server that ran through an outage of the catalog, or applied to an owner that was dying, and was then cut off, was left out for good,
  though its relay never restarted. A relay now repeats it once a lease, and to each new owner at once, until the roster has the server or its stand-in, or for an hour. So a server that
  ran only during an outage and did not ask to be retired is missing afterwards, as it would be without the outage.
- *A tolerated share* among the servers with a gauge ([733](bug-733-diluted-tolerance.md)) left out the applicants. A sum of two servers could be acted on while two more with the gauge were missing.
  `Dilution` ([861](bug-861-diluted-groups.md)) now counts them among the missing, and errs on the safe side by leaving them out of the whole.
- *A value outside the range* that a server reported before it counted was forgotten, so the range was assumed of it if it then fell silent. `LastHeard` now keeps it.

Further tests found no harm in steady joins, near or far, to the queries that do not select the newcomers or that tolerate them. Nor is an application repeated for a server that was refused, or that has left.
It found nothing by reading in these: a server that moves between zones or from the inventory is known in both rosters, and is not counted twice. One in maintenance is no applicant. A stand-in has only labels
that its server could have claimed, and goes when the server stops. A hostile zone's applicants reach only the queries that select them.

**Still open.** Each has a test that is expected to fail.

- *A server is unknown until the catalog has its application* (`aServerThatOnlyItsRelayHasHeardIsMissed`). In the worst case no coordinator runs, the server is cut off, and its relays, which have no disk, restart.
  No process then remembers it, so only an inventory or a disk at the relay can help. A flag in the digest would shorten the other cases, but would reach only the queries that already have members in that zone.
- *A full zone has no room for a stand-in* (`aServerWhoseZoneIsFullIsMissed`). Room that is set aside for stand-ins only moves the limit. To widen all the zone's queries instead would let one server's key
  cost queries that do not include it, which [SECURITY.md](../SECURITY.md#the-threat-model) rules out.
- *An applicant or a stand-in is assumed to be in its range* even while its relay hears it outside (`aPendingServerThatIsHeardOutsideItsRangeIsNotAssumedToBeInside`). A digest names outliers by their positions, and an applicant has none.
  To assume no range of applicants would open both ends of every sum at each join.
- *A relabelled server* counts once at every instant, under the roster's labels: its gauges count under the old ones for a beat or two, and its series are missing there. It is not missing under the new ones meanwhile
  (`aRelabelledServerIsMissedUnderItsNewLabels`). As an applicant there too, it would be a member of two groups of one answer, against the promise that it counts once.

**A further attack.** Scripts against the repeated applications found [880](bug-880-new-server-at-a-replaced-relay.md) and [881](bug-881-repeated-application-of-a-retired-server.md). A server that is retired a second after it joined stays retired. One that changes its zone during an outage may be a duplicate afterwards, as it would be without the outage.

The status named a refused server only after the beat's deadline, and so later than an answer did, which failed `StolenCredentialTest` now and then. It now looks at the latest roster too.
