# Bug 1832: a dead coordinator still voted on clocks

Found by an independent test of membership and clocks, with real processes.

**How it showed.** With one of three coordinators down, another's clock drifted by 150 ms. Both survivors stayed ready, and gave wrong bounded answers.

**Cause.** `Peers.count` kept a peer's last agreement for ever, so the dead one outvoted the living one.

**Fix.** An agreement counts only while its peer is in touch. A disagreement still stands until the next comparison.

**Test.** `ClockVotesTest`.

**Cost.** Two survivors that disagree both stop, as the guarantees say.
