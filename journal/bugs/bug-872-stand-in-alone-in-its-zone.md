# Bug 872: with a long lease, a stand-in that was alone in its zone never went

Found by the simulation.

**How it showed.** Seed 8722016 of `simulate --series` did not recover. Its lease was 32 s, and three stand-ins still widened the answers six minutes after their servers had stopped. No answer was wrong.

**Cause.** The fix of [205](bug-205-agents-that-share-an-id.md) has the active relay retire a stand-in after two leases without its server. But a coordinator replaces a relay that passes on no report,
and nobody reports in a zone that has only stand-ins. So the two relays took turns, and with a long lease neither was active for long enough.

**Fix.** A zone that has only stand-ins keeps its active relay, as an empty one does.

**Test.** `SharedIdTest.aStandInGoesThoughItsZoneHasNoOtherServer`.

**An attack** found that the relays still take turns in a zone whose real members are all silent. A relay now keeps its count through its time as a standby, so the two leases may be in different turns.
`SharedIdTest.aStandInGoesThoughItsZonesServersAreSilent` shows it.

**Cost.** A relay that had counted one lease in an earlier turn retires a stand-in after one more, and not two.

**Test today.** `SharedIdTest.aStoppedClaimantGoesThoughItsZoneHasNoOtherServer` and `SharedIdTest.aStoppedClaimantGoesThoughItsZonesServersAreSilent`.
