# Bug 210: a slewed clock or a paused virtual machine gave wrong bounded answers

**An assumption,** which [the guarantees](../../docs/guarantees.md#what-no-design-can-see) now state. A declared clock that is wrong by less than the round trips that check it can make bounded answers wrong, unless those show a pause of over 5 ms in the last 17 minutes. So can any clock that gains over 200 ppm. Declare no `clock_error` on a relay or an agent whose host may be paused, and limit chronyd's `maxslewrate`.

**How it showed.** After a pause of 150 ms, a sum was bounded at 351 for a true 120, and answers stayed wrong for 16 s. A correction of half a second
at chronyd's default rate did the same. Notices named spans in which nothing had happened.

**Cause.** Both of the host's clocks go wrong together, so the agent sees no step. It took its monotonic clock to be within 200 ppm until it next
asked the time, up to 82 s later. Its relay could have seen the error in every report, and did not look.

**Fix.** A report carries a `Dating`. One that arrives before it was sent, or over 15 ms after, is not evidence. A late report and a lagging clock look
alike, so the relay tells the time and asks again, and counts the report that a new round trip confirms. If that round trip contradicts the agent,
nobody knows whether the clock went wrong before or after the instant, so `ClockSync` gives the hull of both readings. The clock is then doubted, and
each report is confirmed, until a later round trip agrees. The relay extends the span of a move to its arrival, and a doubted agent sends no moves.

**Test.** `WrongRateTest`, and `TrialTest.theyHoldWhenVirtualMachinesArePaused`.

**Cost.** A report grows by about 12 bytes. Each report that a relay reads over 15 ms late, as after a pause of the relay itself, costs a round trip
and a second report, and its source is missing if those come too late. A notice's span is longer, and ends when the relay received the news.

**What stays an assumption.** An error that is smaller than the round trips cannot be told from a delay. [guarantees.md](../../docs/guarantees.md#what-is-assumed) gives the sizes.
A lag of under 15 ms was at first among them, and is [mended](#a-lag-of-under-15-ms).

**Attacks.** A review broke the first fix in two ways, with wrong bounded answers or notices in 11 of the 12 cases that it added to `WrongRateTest`.

- *Behind a far relay,* a pause of 200 ms or a slew went unseen, since the two intervals of time still overlapped. The agent even took their intersection, and stayed wrong. But an agent has all its time from its relay,
  so it cannot know better. Both now compare like ends of the intervals, and a difference of over 15 ms is a contradiction. An agent that declares its clock keeps the old rule.
- *A paused relay* asked the time only after its next digest, and meanwhile corrected its agents to its own wrong time. An owner's heartbeats now say when they were sent. A relay forgets the time if one seems to come from the future,
  and asks again if one seems slow. An agent allows for both readings of an instant that had passed by either.

That adds about 12 bytes to each heartbeat, and a round trip for each agent whose relay becomes less sure of the time, as after a failover.

A second review paused a relay and its server for 100 ms just before an instant, in each phase of the heartbeats. Answers at beats and between them were wrong, and so were the spans of notices
(`aRelayThatIsPausedJustBeforeAnInstantGivesNoWrongAnswer`). The owner now also sends a heartbeat at each beat and before each poll. It arrives before a lagging relay takes the instant to have passed,
so nothing waits for it. A notice's span now ends when the zone's owner received the news. That costs one more small frame to each zone for each instant, and none to a coordinator.

A sweep of 208 pauses of 40 to 600 ms around an instant then found no wrong answer behind a near relay. Behind a far one, a pause of over half its round trip and under all of it gave wrong answers
(`aFarRelayThatIsPausedForLessThanItsRoundTripGivesNoWrongAnswer`). The next round trip overlapped what the relay knew, so it took their intersection, and stayed wrong until drift had widened that.
Now a heartbeat that seems to have come over 15 ms faster than any before it raises both ends of the relay's time, and the sweep finds nothing. If the path has only become faster, the relay is less sure of the time
until its next round trip, and each of its agents makes one too.

A third review broke that in two ways, behind links of 100 and 300 ms.

- *Small errors added up.* Under a slew of 0.5% or more, or many pauses of 12 ms, each round trip moved one end of the relay's time by under 15 ms, and the other end stayed until it was wrong
  (`aSlewOfAFarRelayGivesNoWrongAnswer`). Now whatever moves one end inwards moves the other outwards by as much, as far as the new round trip allows. At first that made the time swing between two coordinators with large clock errors, so that agents were doubted at every beat (`theTimeDoesNotSwingBetweenANearAndAFarCoordinator`).
- *A round trip that spanned a pause* seemed short, and was believed if it contradicted the relay (`aRelayThatIsPausedDuringARoundTripGivesNoWrongAnswer`). It now raises both ends, the latest at least to its own. A first version left that last out, and a trial with `WRONG_CLOCKS` gave a wrong answer after a slow echo.

**A heartbeat that is held up.** The pause went unseen for that instant, as after a lost packet (`aRelayThatIsPausedWhileAHeartbeatIsHeldUpGivesNoWrongAnswer`). But it also makes the digest late.
So a relay that has missed the heartbeat dates its digests (`LagCheck`), and the owner sets aside one that is late (`DoubtedDigests`) and asks for another. A punctual message in either direction is enough,
so a busy owner or a lost packet alone costs nothing. Both together cost a round trip, and a link that has just become slow both ways costs two, for one beat. A zone whose relay did lag is silent for that instant.

## Why the rest cannot be mended

*This argument was wrong: see [time-is-proved](../time-is-proved.md), which also replaces `LagCheck` and `DoubtedDigests`.*

Take a relay and its servers that are paused for P, while frames from its owner begin to take D longer, with D at least P. Take another that is never paused, while frames from its owner begin to take D − P longer, and frames to it P longer.
Every process sees the same messages at the same readings of its clocks, for as long as the delay lasts, and the reports are of different instants.

If D is about P, the second is an owner that reads its digests late, as a busy one does at every beat. Otherwise it is a link that has become slower, over which answers must stay bounded.
The only cautious answer covers all that the values did during P, and a healthy fleet with moving values is then too wide. So an error that is smaller than the round trips of the moment stays an assumption
(`aRelayThatIsPausedWhileItsOwnersHeartbeatsAreHeldUpGivesNoWrongAnswer`, expected to fail).

A last sweep of 270 pauses, slews, failovers and delays gave wrong answers only in such cases, and for two slews whose errors were within the stated sizes: 0.5% behind a near relay, and 8.3% behind a link of 100 ms.

A review agreed with this argument. Only a round trip after each instant would be safe, and every reading would then have to cover all of that round trip.

## A lag of under 15 ms

Found by the audit, seed 9103: 10 bounded answers had values from up to 9 ms after their instant. The lag was so small that the reports still looked punctual.

**Fix.** A reading now covers every lag with which its report would still count (`ClockSync.coverFromUs`). That is the 15 ms before the instant. Lateness is measured against the latest round trip, so a slow one hid a longer lag, and an agent
that declares no clock covers that too. A fresh answer's instant is at least 15 ms ahead, so that it need not cover a value from before the request, and the samplers keep clear of those 15 ms.

**Test.** `SmallLagTest`. The audit no longer allows the 15 ms, and seed 9103 of its upheavals, at 05d1d0d2, had no wrong value among 11,271 bounded answers.
That run had three cores, and **failed** `each_upheaval_passes`: after all four coordinators were killed, answers were whole again in about 20 s, against 18.

**Cost.** A value that changes in those 15 ms counts as both values, even with a perfect clock. So a value that never rests cannot be bounded more tightly than it moves in that time. A fresh answer comes 15 ms later.
These are replays of 6,000 sources for 70 s, with seed 1. Each cell gives the figure after, and then before.

| workload | bounded | reports | sources send |
| --- | --- | --- | --- |
| `kestrel` | 99.97, 100 | 1.25, 1.23 | 11.60, 11.51 |
| `noisy` | 99.90, 100 | 3.64, 3.85 | 12.73, 12.50 |
| `--planet --profile white_noise`, for 60 s with clocks good to 1 ms | **65.5**, 85.7 | 5.81, 5.50 | 12.37, 12.32 |

So data that jumps across its whole range five times a second pays dearly.

**The other way** was to have each report say how long its values had been steady, and to confirm by a round trip those that were later than that. It would keep readings sharp, but a busy relay would make more round trips,
as in [bug 930](bug-930-dating-outlasts-the-wait.md). It was not built.

**What is left** is within the argument above: an error that hides in a relay's round trip, a clock that gains by less than its relay's uncertainty, and a declared clock that is wrong by less than the round trips that check it.

## chronyd as the default

An independent test paused a far agent's machine for 0.1 s just after its start, with default settings. 30 s later, every bounded answer was still 100 ms off, since the agent believed a chronyd that had not polled since.

**Fix.** Relays and agents use chronyd only with `clock_error = "chrony"`.

**Test.** `ArchitectureTest.chronydIsBelievedOnlyWhereASettingNamesIt`. It replaces the case of `ChronyMonitorTest` that demanded the old default.

**Cost.** A distant site that sets nothing has [older and wider answers](../far-clocks.md) again.

## A promised clock that was paused

After a pause of 40 ms behind a round trip of 120 ms, an agent with `clock_error = "1ms"` had a maximum of 109 bounded at 300.

**Cause.** A sign of a pause ended the belief in chronyd, but not in a promise. And an agent took only a lag of over 15 ms, plus its drift since the last round trip, for such a sign.

**Fix.** No clock is believed for 17 minutes after a sign of a pause. An agent compares each round trip with its wall clock, and the sign is that both ends have moved over 5 ms forwards.
With only the first change, two of four pauses, of 7 to 40 ms, still gave wrong answers.

**Test.** `SmallLagTest.aShortPauseOfAFarDeclaredClockGivesNoLaterValue`.

**Cost.** A relay's path that becomes over 5 ms [faster than ever](bug-2471-slow-link-ends-belief-in-a-clock.md) is such a sign too. Its site is then as unsure of the time as one without a clock, for 17 minutes.

**What is left.** A clock that has always lagged by 40 ms sends the same messages as a right one whose path is 40 ms slower outwards and as much faster back. To believe a clock only as far as it is proved is therefore to ignore it, which is the default.
`SmallLagTest.aFarDeclaredClockThatLagsFromItsStartGivesNoLaterValue` is expected to fail.

**Defence.** No relay or agent declares a clock by default, and a coordinator on a network must be told of its own. Coordinators, relays and `leeway agent --check` read chronyd's config, and warn of a `maxslewrate` over 200 (`SlewLimitTest`).
