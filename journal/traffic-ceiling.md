# A ceiling on a zone's traffic

## The problem

Noisy data over long links, with no declared clocks, had cost 11.8% in reports. Our replays of `--planet --profile white_noise` had 6,000 sources and gave 4.6 to 5.9%, so we had thought that this was mended.
It was not. A zone of a large fleet is in far more groups, and the same replay with 60,000 sources gave **11.05%** (70 s, seed 3102, `--clock-error 1ms`, `12ef2693`).

| a steady beat of that run | in percent of streaming |
| --- | --- |
| first digests, in which nearly every group has left its filter | 5.2 |
| replies to probes, with their frames | 1.6 |
| moves, with their frames; 6.2 in the first beats | 1.1 |
| packets of feedback between coordinators, 6 MB a beat | about 1.1 |
| all other packets, parity and copies | about 1.6 |

## The options

- **Withhold groups that have left their filters.** Only that could hold a fixed percentage whatever the queries are. It makes answers unusable, and a fleet of series has 0.75 groups for each source, so it was not built.
- **Know more formulas to be beyond probes.** That mends one case at a time, and probes were only a seventh of the traffic.
- **One budget for probes and moves together.** Moves would then take whatever probes left, so the total would always be at the limit.
- **Two limits on one quota,** which we built. The quota is the cost with no filters, so it follows from the queries, and not from the data. Moves stop at one quota, since estimates of such data were off 57% of the time anyway. Probes stop at 1.5.

The relay applies both, since it sees all that its zone sends. An owner whose probe is ignored waits for it until the deadline, as for a lost one.

## What it gains and costs

Moves fell from 1.1 to 0.4 in a steady beat, and from 6.2 to 1.9 in the first. Replays of `storm`, `restless` and `planet` with 6,000 sources (seed 3101) kept their bounded shares to within 0.02%.
With the smaller feedback of `6a1438a2` too, the replay (54 s, the last 14 measured) cost **9.02%**, or 8.8% by whole beats, against a target of 9. It was 80.6% bounded, and no probe was ignored. The first run had been 63% bounded.
With `--relay-clock-error 1ms` it cost 7.2%, and was **98.8%** bounded, against a target of 99. The other hard profiles were replayed only with 6,000 sources, where each cost less than white noise.
The ceiling alone gave 10.6% and was 52% bounded. In those two runs zones kept changing owners. We suspect that feedback and partials overran the coordinators' links, and did not trace it.

The quota was the zone's alone, so one token's queries could use up the probes of another's, until [bug 1642](bugs/bug-1642-token-crowds-out-others.md).
