# Where the last reports go

## The problem

In real processes, `kestrel` cost 1.83% in reports against a target of 1.7, and its sources sent 11.54% against 11.4. White noise over long links was just at its limit of 9.

Part of that is the measure. Those runs measured 30 s, which hold 17 beats and not 16.7, so the beats' own reports were 11.33% and not 11.11. With `--seconds 76` the window is 20 whole beats.

Counters, which were not kept, named the cause of every report in a replay of 60,000 sources (seed 4101, `c53b4470`). It cost 1.74.

| groups, for sums | groups, for maxes | moves; their frames | frames of estimates between coordinators | relays' heartbeats | digests' frames; stamps | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| about 0.9 | about 0.2 | 0.13; 0.12 | 0.09 | 0.08 | 0.07; 0.05 | 0.08 |

Every figure here is from one replay, and none is of real processes. A *slice* of `kestrel` is one region of that fleet, with 7,696 sources. Its groups cost about what the fleet's do, and its moves twice as much.
A slice of series is every 24th pool of `--series --living --sources 60000 --queries 5000`, as in [one stretch](one-stretch.md). A trial often changed one thing each for sums, maxes and estimates, and the counters told their effects apart.

## What was kept

| change | why | by itself |
| --- | --- | --- |
| A max's close filter has 98% of its allowance, and not 90. | Its leaders move by more than their slack at most beats. | A fifth fewer of their escapes, or 0.02, on the slice. |
| A max's swing is judged by the lowest third of its recent results, and its ceiling is at its level. | Spikes raised the mean, which counted as a swing, and lowered the ceiling. | About 0.02 on the slice, on top of the next. Without the next it gained nothing. |
| A roaming cell that is only sent along with its group goes on roaming. | It got a close filter, and was reported again when it fell back. | 0.01 on the slice. |
| A relay sends no idle heartbeat while its digests are echoed. | The echo proves the link and tells the time. | 0.009, by counting. |
| A max's rivals are passed on from 0.5 bounds above its level, and not 0.2. Smaller parts go between coordinators. | A part costs nothing in a frame that is sent anyway. | 0.018 at full size, and a max was off 0.02 points more. |
| Coordinators wait 20 ms longer between batches of estimates. | Of all the trades of accuracy for traffic, this had the best rate. | 0.024 at full size. **A max is off about 0.2 points more.** |
| A quantile that is too wide inside its planned bins goes straight to its last probe. | The first asked for the bins that the relays had just sent. | Replies to probes fell from 1.41 to 0.80 on white noise. |
| A relative bound stays relative when a key is zero. | A customer whose traffic ended changed the kind of all a ranking's filters. Every subject then forgot its noise, and was exact for six beats. | Groups fell from 4.99 to 4.84 on the slice where it was found, and from 6.22 to 6.15 on another. |

## The result

Before is `c53b4470`, and after is `3a55d281`. All have 60,000 sources, and none had an offence. Seeds 4104, 4105 and 4106 were not tuned on.

| | reports | sources send | off | off, a max | spikes told in 250 ms |
| --- | --- | --- | --- | --- | --- |
| `kestrel`, seed 4104, 76 s, before | 1.744 | 11.31 | 1.05 | 1.48 | all 358 |
| after | 1.677 | 11.31 | 1.12 | 1.68 | all 360 |
| seed 5901, 70 s, as in the real runs, after | **1.716** | **11.54** | 1.24 | | |

Real processes have cost about 0.04 more than a replay, so the target of 1.7 has no margin even by whole beats. In real processes the baseline `527fb20b` was off 1.37 to 1.47% of the time, and `0df8d7a5` 1.19 to 1.27%.

| `--planet --profile`, with 18 s measured and `--clock-error 1ms` | reports | usable |
| --- | --- | --- |
| `white_noise`, seed 4103, before the change to probes | 8.91 | 76.9% |
| with it, and before the changes to estimates | 8.10 | 76.7% |
| `near_zero`, seed 4106, after | 6.16 | 86.7% |
| `spikes`, likewise | 3.78 | 97.0% |
| `lockstep`, likewise | 2.01 | 99.9% |

With the change to probes, white noise's median age rose from 0.14 to 0.17 s, and its p99 from 0.22 to 0.32 s. We did not trace why. The other three were not run before.

**Series still miss.** On the slice of seed 4105, groups cost 6.15 and their bytes 1.06, which is over the target of 7 before any partial is counted. The slice of seed 4102 gave 4.84 and 0.87.
Bounds four times as loose saved 28% and 21% of the groups, where the target is a third of all reports.

## What was not kept

| option | result |
| --- | --- |
| Parts that hardly move an estimate wait for a batch (`fb174243`). | 6% fewer frames on the slice, and 1% at full size, where over half of the batches have a spike. |
| Forecasts for maxes. | Their escapes rose by a tenth. |
| A new centre may lean beyond its own slack. | Groups of series rose from 4.84 to 4.91. |
| A memory of noise of 30 or 200 s, other curves of savings, a shorter forecast. | None clearly changed the groups. |
| Half the margin in overbooking. | It saved about 0.015 in first digests, and cost 0.025 in probes. |
| Overbooking up to eight times, in larger steps. | 4.83 against 4.84 for series, and later answers. |
| A ceiling 0.3 widths higher. | Probes more than doubled, and cost more than it saved. |
| Wider deadbands for noisy leaders, or a wider tolerance at the relay. | Each saved about 0.05 on the slice, and a max was off 0.4 points more. |
| Rivals are passed on only from 0.9 bounds. | It saved 0.018 more, and a max was off about 0.3 points more. |
| What a beat's reports show of maxes waits for the zone's next frame. | It saved 0.03 on the slice, and a max was off 0.17 points more. |
| A key's weight follows how many zones have it. | 4.97 against 4.99. |
| That, and a slack that grows as the square root. | 4.75 against 4.84, which is too little for a new protocol version. |

Three were not built. A standby's heartbeat on demand would save 0.05, but failover and the status rest on it. A small digest could be its own stamp, in a datagram, which would save about 0.035 until a few were sent twice.
A histogram mostly escapes at edges far from its quantile, which could be looser, but it is the only cause of under 4% of the groups.

## A wrong guess

We expected sums, which are half of all reports, to give the most. No setting of theirs gave anything. The gains came from reading single escapes and probes, and asking what each had been for.
