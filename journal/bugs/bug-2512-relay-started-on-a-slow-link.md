# Bug 2512: a relay that started while its link was slow lost its declared clock

**An assumption,** which [the guarantees](../../docs/guarantees.md#what-no-design-can-keep-narrow) now state. If a relay's link becomes over 10 ms faster than it has ever been, but only towards the relay, its declared clock is not believed for 17 minutes. Tight bounds are then missed (`clock_uncertain`), but the answers are true. Restart that relay.

Found by an independent test of the fix of [2471](bug-2471-slow-link-ends-belief-in-a-clock.md).

**How it showed.** A relay with `--clock-error 1ms` restarted while its link of 80 ms was 15 ms slower. Once the link had recovered, its readings covered 173 ms in place of 5.

**Cause.** The suspicion of a pause ended only if neither end of a round trip had moved forwards against the best ones. Those were all of the slow spell, so the faster reply moved the earlier end.

**Fix.** It ends if neither the middle nor the later end has moved forwards. A pause moves both, and a link that recovers both ways moves neither.

**Why the rest stays.** A reply that is 15 ms faster gives the same round trips as a pause of 7.5 ms on a link that became 7.5 ms faster each way. To go by the later end alone would mend it,
but would miss a pause of up to 20 ms in such a slow spell, and that makes answers wrong.

**Tests.** `ClockSyncTest.soIsThatOfARelayWhichStartedWhileItWasSlow` failed before, and `aPauseOfSuchARelayEndsTheBeliefToo` guards it. `aDeclaredClockIsBelievedAfterOnlyItsRepliesWereSlowSinceItsStart` is expected to fail.
On real processes the case that showed it, in two runs of three, stayed bounded in one run with the fix.

**Cost.** A pause is missed if the way out at once becomes faster than ever by twice its length, less 10 ms. Before, the way back had to become slower too.
