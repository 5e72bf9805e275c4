# Bug 2251: a tolerance gave up on records that it had not yet asked for

Found by an independent test of the fix of bug 2030, before its release.

**How it showed.** With 120 queries and 20 dead servers, a coordinator restarted. Sums that lacked two of three holders were usable for up to 13 s.

**Cause.** Queries [take turns](bug-1727-recalls-silence-a-zone.md) at a relay, and the 5 s for a reply ran while they waited for theirs.

**Fix.** Those 5 s begin with the request. To keep the wait short, a record of a term with few keys takes a sixteenth of the room in a turn.

**Test.** `RecordedHoldersTest.queriesAwaitTheirTurnsAtTheRelayAfterARestart`.

**Cost.** After a restart, an answer that depends on records is not usable until its turn. A coordinator asks a zone for about 4,096 small records a beat, so 1,000 such queries and 20 dead servers in one zone take five beats. The relay's time for that was not measured.
