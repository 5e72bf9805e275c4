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

**Still open.** A server is unknown until the catalog has its application. `aServerThatOnlyItsRelayHasHeardIsMissed` shows the worst of that, and is expected to fail: no coordinator runs, the server is cut off, and its relay,
which has no disk, restarts. No process then remembers it. A full zone has no room for a stand-in either. A flag in the digest was considered, but it would reach only the queries that already have members in that zone.
A server that restarts with other labels is missing under the old ones, and is not yet a member under the new.
