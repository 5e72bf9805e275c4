# Bug 1501: agents with no declared clock stay unsure of the time

**An assumption,** which [the guarantees](../../docs/guarantees.md#what-no-design-can-keep-narrow) now state. An agent whose site is far from its zone's coordinator, and declares no clock, is as unsure of the time as that round trip is long. Tight bounds are then missed (`clock_uncertain`), but the answers are true. Run a coordinator near the site, loosen the bound, or give its relays a `clock_error`.

Found by [the audit](../check-of-the-release.md), at seed 18005. Its `doubt_recovers` [failed in every storm](../audit-with-restored-checks.md#the-causes).

**Causes.** A build that logged each part of a reading's span showed three, on round trips of under 1 ms.

- A relay's margin for proofs was twice the jitter of its last four echoes. A busy owner made that swing between 5 and 20 ms from beat to beat. Each rise made a whole zone's reports seem late.
- An agent's cover grew whenever it was asked again. That included lost reports, and those that a failover made 100 ms late, which no cover saves. It then took 85 beats to shrink.
- A gauge that had never been set counted as one that had just changed. So no report of its agent could claim the time for which its values had been steady.

**Fix.** On a short path the margin is 3 ms, and rises only while proofs fail (`ProofMargin`). The cover grows only if the relay's echo shows that a longer one would have saved the report. It halves at each beat, within a budget of one second report in 44 beats. Neither length bears on truth.

With seed 22103 on crowded cores, a quicker decay alone left 297 of 298 agents over the audit's 12 ms. With the steady margin too, 293 were, since failovers had spent their budgets. With the whole fix, none was.

**Why the rest stays.** A host cannot tell which way of a round trip took the time, so no narrower interval is sure to hold it.

**Test.** `SmallLagTest.aNearOwnerThatIsOftenBusyDoesNotWidenItsZonesReadings`, `LagCoverTest` and `ProofMarginTest`. `SmallLagTest.aFarAgentWithoutAClockIsSureOfTheTimeTo12Ms` is expected to fail.

**Cost.** A near owner asks for a second digest more often. In a storm on crowded cores, that rose from at most 13 to at most 37 times for a relay.
