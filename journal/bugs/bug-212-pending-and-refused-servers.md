# Bug 212: a server whose enrolment was pending or refused was left out of bounded answers

*Mended since, by [runs and the list in the digest](../who-counts.md). This entry describes the code before that.*

Found by the review of the limits that the documents admitted that examined bbc28c73.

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

**The remainders.** These were mended later. Their tests are in `ApplicantsTest`.

- *An applicant or a stand-in was assumed to be in its range* even while its relay heard it outside. A digest names outliers by their positions, which an applicant lacks, and a query with no other member in its zone does not wait for that digest.
  So no range is assumed of either now. A sum that lacks one is open at both ends, where it was wider by one server's range: for a beat or two at each join, and for as long as a stand-in lasts. `reported` and a tolerance work as before.
  That broke the promise that a missing member costs no more than its range. It is [bug 915](bug-915-joins-open-every-sum.md), which is mended for an ordinary join.
- *A relabelled server* was not missed under its new labels until they counted. `Applicants` now has each member whose description is about to change, and it is missing from the terms that select only the new one.
  A formula of which one term misses it while another counts it has nothing to act on. At first it was among the `members` of two groups, which was [bug 972](bug-972-relabelled-server-counts-twice.md). A server that enrols with other labels than the inventory's is treated alike.
- *A lost application for new labels was never repeated*, so a server that was relabelled in an outage and then cut off was left out of its new queries for good. The active relay now repeats it, and passes on the first at once.
- *The first one or two answers after an outage* of the catalog or of every coordinator were nearly always bounded without a server that had started during it, because they were confirmed before its application was committed.
  The zone's owner now keeps the applications that come while it is unhealthy, or in its first beat with a relay (`OverdueApplications`), and passes on no digest of that zone for the instants until the catalog has them.
  That costs the zone's other queries a beat or two more of the outage, and only if a server joined or was relabelled during it. A sweep of 64 such recoveries found no bounded answer without the server.
- *A server whose zone was full* left no trace. It now gets a stand-in in the zone's annex, a zone without relays that holds 1,000. No relay watches that, so it stays until its server enrols or an operator retires it.

**Applications on their way.** An answer could still be confirmed before the catalog had an application. That took a trip and a commit, and after an outage up to two beats for the queries with no other member in the zone.

- A relay sends the applications that it has heard before its next digest, and says when it heard each. The catalog dates an application by the earliest that this can have been, but at most 0.4 s before its owner had it.
- The owner tells every coordinator at once (`Applications`), even while it cannot commit. That is on the same link as its partials, so whoever has a zone's evidence of an instant has heard of those that had applied by then.
- A query that may include such a server waits for the catalog to have it, and then misses it as any applicant. If it is not there by the beat's deadline ([1121](bug-1121-joins-with-a-far-catalog.md)), or is dated after the instant, the query is unavailable (`Arrivals`).
  That also covers servers beyond a full annex. It holds for 100 servers of a zone at a time, or for three once 1,000 are applying in all. Further ones are missed from their commit on.

`ArrivalsTest` has a slow commit, an outage and a slow link, and `ApplicantsTest.aServerIsMissedWhileItsApplicationIsOnItsWay` has long links.
It costs a frame to each coordinator for each batch of applications, and a commit's delay to the queries that select them. While applications cannot be committed, those queries are unavailable whatever they tolerate.
A relay without a declared clock knows the time only to within its round trip, so a server that started that much after a beat can be a missing member at it. The interval allows for it to have no value.

**The end of the room.** Beyond a full zone, a full annex and 100 applications, a server was left out of bounded answers for good. It was argued that any room ends, but a second reading showed a cautious answer.
The owner now sums up those servers as a `Crowd`: the values of the labels that they all have, up to 20 for a label that is not pinned. It tells every coordinator at each of their applications, and a query that those values do not rule out is unavailable (`not_enrolled`) until two leases after the last.
Pinned labels are always followed, so a zone still costs only the queries that its pins allow. A crowd that the catalog has room for is not treated so, since a fleet that starts at once would then have no answers ([1120](bug-1120-rolling-fleet-has-no-answers.md)).

`ApplicantsTest.aServerIsMissedThoughAHundredOthersAreBeyondTheAnnex` was expected to fail, and passes. The test after it shows that both coordinators know, that another pool stays bounded, and that the answers return.
While a zone is that far over its limits, a query that selects by `instance`, or by a label that one of those servers lacks, is unavailable though it may include none of them.

**Still open.** Each has a test that is expected to fail.

- *A query with no member in a zone knows of a server there only once its application has come from the relay* (`ArrivalsTest.itIsMissedWhileItsApplicationIsOnItsWayToItsOwner`). That takes one trip, or as long as the zone is cut off.
- *A server is forgotten if it is cut off and its relay restarts before the catalog has it* (`aServerThatOnlyItsRelayHasHeardIsMissed`), and so are new labels if the other relay takes over.
- *Beyond 100 applications of a zone at a time*, one that the catalog has room for is missed only from its commit on (`ArrivalsTest.itIsMissedBehindAHundredOthersThatAreApplying`). With 99 others that test passes.

**Why the rest cannot be mended.**

- A query that has no member in a zone cannot tell a quiet zone from one whose first word of a new server is still on its way. To be sure it would have to be widened by every silent zone.
  Only to wait for them all would shorten the delay without ending it, and would let any zone slow every query, where a fault may cost only the queries that include it.
- Take two histories in which every coordinator is down and a zone's relays are replaced. In one, a server ran and was then cut off. No process that is left differs between them, and the only cautious answer is never to be bounded again.
  A disk at the relay would cover a restart on the same host, but relays have none, and it would not cover a server that is cut off from the start. Only an inventory does.

A review agreed with both, as far as they go. The first needs news to travel faster than a message, and the second has two histories that no process can tell apart.
It pointed out that the first covers only the queries without a member in the server's zone, and the others have since been mended as above.
That review also found 915 and [916](bug-916-old-application-silences-a-zone.md).

**A further attack.** Scripts against the repeated applications found [880](bug-880-new-server-at-a-replaced-relay.md) and [881](bug-881-repeated-application-of-a-retired-server.md). A server that is retired a second after it joined stays retired. One that changes its zone during an outage may be a duplicate afterwards, as it would be without the outage.

The status named a refused server only after the beat's deadline, and so later than an answer did, which failed `StolenCredentialTest` now and then. It now looks at the latest roster too.

## What a second reading proposed

Another review agreed that each open part has a core that cannot be mended, but not that the tests show that core. It proposed three fixes, of which that of the end of the room is above.

- **To wait for a zone without members.** A relay sends its applications before its digest, so a query that waited at each beat for every zone's evidence until it is due would miss every server that a punctual zone had heard of.
  That was built, and `itIsMissedWhileItsApplicationIsOnItsWayToItsOwner` passed. But with one zone's relays dead, a query of another zone was answered 555 ms after the beat, where it took 40 ms.
  That breaks the promise that [a zone costs only the queries that include it](../../SECURITY.md#the-threat-model), and `HostileRelayTest.aRelayThatKeepsReconnectingAndNeverReportsDelaysNoOtherZone` failed. So it was taken out.
  To wait only for the zones whose pins allow the query would keep that promise where zones have pins. That needs the pins in the catalog, and was not built. Neither would help while the zone is cut off.
- **A file of applications at the relay,** written before the next digest, would mend a restart on the same host. It was not built. A relay has no folder of its own to write to, so this needs a new option and a change to every installation, and it would put a disk's delays before the zone's evidence.
  That is a cost and not an impossibility. The argument above holds only if the relays' hosts are lost too.

## A review of the argument

It had a second independent review. **It is sound for a zone that is cut off, and for relays whose hosts are lost. Three fixes are left to try.** Two are named above: the wait for the zones whose pins allow a query, and the relay's file.
The third is to sum up as a `Crowd` the applicants beyond the hundredth, until the catalog has them. What stands against it is only that a fleet which starts at once would have fewer answers, and that is a cost, where today's answers are wrong.

**Test today.** `ApplicantsTest.aServerIsMissedWhileItsApplicationIsOnItsWay` and `ApplicantsTest.aServerIsMissedThoughItsZonesListIsFull`.
