# One budget for what sources send beyond their reports

## The problem

With a budget of 4, [estimates](estimates.md) took `planet` over its limits, and `white_noise` and `lockstep` over 13 at the sources. A beat's
reports are 11.11, so `planet` has 0.89 to spend and `noisy` 1.39. Figures are from one replay each of 60,000 sources, unless they say otherwise.

    ./leeway replay --workload planet --clock-error 1ms

| `planet`, seed 403 | polls | moves | sources (12) | messages (1) | reports (3.5) | bounded when calm |
| --- | --- | --- | --- | --- | --- | --- |
| before, with a budget of 4 | 0.69 | 0.40 | 12.23 | 0.91 | 3.14 | 99.99% |
| with the changes below, and a budget of 3.6 | 0.47 | 0.29 | 11.90 | 0.78 | 2.78 | 99.96% |

## One budget is needed, and is not enough

Relays now count alarms and polled reports too, and moves get what those leave. That mended the profiles: sources send 12.1 on
`white_noise` and 11.8 on `lockstep`.

**Wrong guess:** that it would also mend `planet`. `noisy` needs about 1.1, which is more than `planet` may spend. So no default
budget binds there, and each part had to shrink.

## A surge

Half of `planet`'s moves were its 8 s surge. Deadbands widen over several plans, and a surge is over by then. A limit in each agent does not help
either, since the cost is a few moves from each of very many sources. Only the relay sees that.

So a relay has a token bucket for its zone, and when that is empty it pauses the sources until the next beat (`MoveLimiter`). The nine that
are sampled for the common move go on. On `storm`, a surge then cost about 9 percent-seconds at the sources, against about 35 on `planet` before.
All 1,906 sums that it moved showed it within 400 ms. The price is that a max in that zone waits for an alarm or the beat, and that a pause is one datagram to each source.

The bucket fills at twice the zone's share, and a little more. We did not try making it the budget itself. A site's few leaders move as often
whatever its size, so small sites would be paused all the time.

## Retries

| a beat's polls for [retries](far-clocks.md) | `planet`: polls, bounded | four distances, 12,000 sources, seed 3: polls, bounded |
| --- | --- | --- |
| 6% of the fleet (before) | 0.69, 99.99% | 0.67, 99.72% |
| 6%, and savings leak by 4% a beat | 0.56, 99.98% | |
| 6% while savings are low, and otherwise 3% | | 0.34, 99.61% |
| **4%** | 0.47, 99.96% | |

The two cleverer rules were meant to cut only `planet`'s costly retries. The first saved too little, and the second cut both. So it is a plain 4%.
**This trades some bounded answers for estimates.** At four distances it should give about 99.65%, against a target of 99.5.

## Frames between coordinators

On a long link each batch of parts also costs parity and an acknowledgement. Coordinators now wait half a round trip longer between batches.
Estimates and notices from another continent are later by about a quarter of a round trip.

## Spending it better

| `noisy`, seed 402 | sources | reports | off | off, max |
| --- | --- | --- | --- | --- |
| budget 3.6; sums widened 10 times as much as a max | 12.33 | 4.53 | 4.7 | 6.5 |
| budget 3.3 | 12.25 | 4.42 | 5.2 | 7.8 |
| budget 3.3; a source matters from 1.4 bounds above the level, not 1 | 12.19 | 4.50 | 4.7 | 6.7 |

We took 3.3 and 1.3 bounds. A measured window holds a whole number of beats, which can add 0.14 at the sources, so 3.6 was too near 12.5. On
`kestrel` the higher threshold costs 0.1 of a max's off. Deadbands now also have a floor of 2.5 times the noise, so a quiet fleet does not spend
its budget on moves that are worth little.

**The middle of a rack's sum** could be a whole bound from the truth. A sum over one zone now gets 0.4 of its bound as slack, and one over
n zones √n times that. At 0.6 it took `kestrel`'s sums from 1.03% off to 0.83%, for about 0.02 of reports. The floor on deadbands and
[smaller shifts](slack-that-is-used.md) then spent that gain.

## Not taken

**An alarm in place of any move that is also a spike.** On `noisy` the leaders use up their alarms, and only 62% of spikes get a notice within 250 ms.
This, with alarms batched for 15 ms and not 60, gave 82%. But a relay passes on every alarm, so reports rose by 0.05, which is most of the
margin on the worst seed. Clients hear of most of those spikes as estimates.
