# The rivals, and how they were made fair

Since [cells](cells.md), a cluster has no rival allocators. This entry describes the code at `4751128b`.

## The problem

A win over a rival that nobody tuned proves nothing. Our first Olston allocator, with the paper's settings, cost 24% *more*
than equal widths. So each rival was given every advantage we could think of.

Traffic is in percent of streaming, after 40 s of warm-up. Unless said otherwise a workload is 60,000 sources for 120 s.
Replays are deterministic, so each was run once.

    python3 ../shared/workloads/make.py kestrel w --seed 11   # or noisy
    ./leeway rivals --workload w                              # 2 to 3 minutes on 3 threads
    ./leeway replay --workload w --allocator olston           # or uniform, priced, pooled

## Offline: `leeway rivals`

| | sources send: kestrel | noisy | coordinators receive: kestrel | noisy | outside the bound: kestrel | noisy |
| --- | --- | --- | --- | --- | --- | --- |
| streaming | 100 | 100 | 100 | 100 | 0 | 0 |
| sampling every 1.8 s, aligned | 11.11 | 11.11 | 11.11 | 11.11 | 5.64% | 15.12% |
| sampling every 1.8 s, staggered | 11.11 | 11.11 | 11.11 | 11.11 | 5.47% | 15.16% |
| classic filters, equal widths | 33.76 | 65.01 | 33.76 | 65.01 | 0.00% | 0.00% |
| classic filters, as published | 34.87 | 69.30 | 34.87 | 69.30 | 0.00% | 0.00% |
| classic filters, tuned | 30.33 | 64.27 | 30.33 | 64.27 | 0.00% | 0.00% |
| the same, with max and min free | 30.10 | 64.35 | 30.10 | 64.35 | | |
| hindsight: the optimum lies in | 11.11 | 11.11 | 4.73 to 4.94 | 8.12 to 8.20 | | |
| the same, with max and min free | 11.11 | 11.11 | 4.23 to 4.43 | 7.32 to 7.40 | | |

Growth messages go the other way and come on top: 0.80 and 0.76 as published, 0.84 and 0.50 tuned.

"Outside" takes the latest answer as the present value, at every 200 ms step. **It is not a point for Leeway over aligned
sampling**: an aligned sample is exact at its own instant, and Leeway too promises only the answer's timestamp. What Leeway
adds there is fewer reports, and spike notices between beats. A staggered sample has no instant at which it is right.
Classic filters are right at *every* instant, which Leeway is not, but only while nothing is lost or late.

What the rivals were given:
- A perfect network and clocks. A message and the report in it count once, where `coordinator_reports` counts both.
- A relative bound becomes its mean over the window, with no headroom kept for a total that falls.
- One message carries all of a source's metrics, recentres all its filters and renews its lease. A heartbeat goes only after
  1.8 s of silence, and recentres too. Shrinking is free, and no growth is sent to a filter that had no escape.
- The tuning is chosen on the trace that it is measured on, for the fewest messages in both directions.

### The sweep of classic filters

Sent + growth on kestrel. Greedy growth is the paper's rule as we recall it; gentle lets a filter grow by half at a time.

| growth, period | shrink 0.01 | 0.05 | 0.1 | 0.2 | 0.4 |
| --- | --- | --- | --- | --- | --- |
| greedy, 5 s | 33.3 + 0.96 | 39.9 + 1.51 | 56.0 + 1.69 | 84.5 + 2.01 | 98.1 + 2.47 |
| greedy, 10 s | 33.2 + 0.42 | 34.9 + 0.80 | 40.0 + 0.92 | 57.4 + 1.05 | 88.3 + 1.26 |
| greedy, 20 s | 33.2 + 0.17 | 33.5 + 0.38 | 34.8 + 0.48 | 40.2 + 0.57 | 60.9 + 0.65 |
| greedy, 40 s | 33.3 + 0.08 | 33.2 + 0.16 | 33.5 + 0.22 | 34.8 + 0.29 | 40.7 + 0.35 |
| gentle, 5 s | 31.4 + 1.12 | 30.3 + 2.11 | 30.3 + 2.69 | 31.0 + 3.34 | 34.6 + 3.83 |
| gentle, 10 s | 32.1 + 0.49 | 30.6 + 1.03 | 30.3 + 1.35 | 30.5 + 1.70 | 32.7 + 1.94 |
| gentle, 20 s | 32.6 + 0.20 | 31.3 + 0.48 | 30.7 + 0.64 | **30.3 + 0.84** | 31.9 + 0.98 |
| gentle, 40 s | 32.9 + 0.10 | 32.0 + 0.21 | 31.3 + 0.30 | 30.8 + 0.41 | 32.0 + 0.48 |

We expected period and shrink to be what mattered. They gain under 2% on equal widths, because with hundreds of members
in a sum the first few in line take all the room. Rationing growth gains 10%. On noisy nothing gains more than about 1%, and
the best is in the corner (gentle, 40 s, 0.4), so a wider sweep might find a little more.
Tried and left out of the sweep: a 2 s period (at best 30.5 + 2.93), and first widths in proportion to the values (41.2 if
left alone, 30.6 + 0.69 at best).

### What the hindsight figure bounds

It is the fewest reports for filters of one source and one metric, each with a constant absolute width, judged at beats and
recentred on a value that escapes. A source costs one report at a beat where any of its metrics escapes. The lower figure is
a Lagrangian dual over every possible width, so no such filters can beat it; the upper is the cost of widths that do fit.
A test checks both against brute force. With max and min free it also covers any use of ceilings.

Compare it with the `updates` line of `replay --allocator priced`, since it counts no digests, orders or probes.
- **It does not bound** pooled slack, widths that change or are relative, or filters centred elsewhere. Pooling beats it.
- **No real allocator should expect to reach it.** It fits each width to the luck of 44 beats.
- The search grows steeply with the number of beats: 6,000 sources take 16 s for a 120 s trace, and had not finished after
  200 s for a 400 s one. Eighty exact rounds narrowed kestrel's range to 4.75 to 4.80, but were much slower.

## In the cluster: `--allocator olston`

`coordinator_reports`, with no offence and every answer bounded in each run. This sweep was made before later savings that
apply to every allocator, so compare within a column. The small fleet is `--sources 6000 --seed 2`; the 70 s run is seed 21.

| period in beats, shrink | small | small, 900 s | kestrel, 70 s | kestrel |
| --- | --- | --- | --- | --- |
| uniform | 7.65 | 7.62 | 9.05 | 8.84 |
| priced | 7.47 | 7.38 | 8.71 | 8.51 |
| 5, 0.05 (the paper's) | 9.81 | | 10.83 | 10.99 |
| 10, 0.01 | 8.13 | | 9.37 | |
| 10, 0.01, widths follow their budgets | 7.71 | | | |
| and growth rationed: 5, 0.005 | 7.52 | | | 8.75 |
| 10, 0.002 | | | | 8.76 |
| **10, 0.005** (kept: fewer orders than 5) | 7.53 | 7.43 | 8.96 | 8.76 |
| 10, 0.01 | 7.53 | | | 8.78 |
| 10, 0.03 | 7.72 | | | |
| 10, 0.08 | 8.08 | | | |
| 20, 0.01 | 7.52 | | 8.97 | 8.76 |
| 20, 0.08 | 7.77 | | | |

- Here a shrink is not free: it costs an order and a report. The best shrink is therefore close to none (none at all gave
  7.54), and most of the gain is from handing out the room that equal parts leave unspent.
- Our first version kept widths in ticks, so every dip of a budget cut them and no rise restored them. That was our bug, not
  the paper's.
- How targets are found hardly matters. At 10 and 0.03: no targets 7.73, 1 round 7.72, 8 rounds 7.72, 30 rounds 7.71, negative
  targets allowed 7.72, escapes remembered over periods 7.72. Growth by a fifth gave 7.79, and doubling 7.80.
- In this sweep it came within 1 to 3% of prices, on half as many orders. Among per-source filters the allocator matters little.

With those later savings, kestrel gives (`updates` in brackets): uniform 7.09 (6.54), olston 7.02 (6.47), priced 7.14 (6.60).
So tuned Olston is now the best of the three, and prices, which send three times the orders, are the worst.

## Prometheus 2.42

    python3 ../shared/workloads/make.py kestrel w150 --seconds 150 --seed 31
    python3 ../shared/prometheus/run.py w150 --interval 2s

One run of 90 measured seconds, alone in a virtual machine of 32 cores (AMD EPYC): 4 shards and a server that combines them.

| | |
| --- | --- |
| scrapes | 30,001 a second, 10.0% of streaming; none failed |
| traffic | in: 31,040 packets and 5.2 MB a second; out: 41,473 and 10.7 MB |
| CPU and memory | 18.4 cores, 19.7 GB |
| rule group runs missed | 430 of 11,361 (3.8%) |
| results outside their bound, at their own timestamps | **8.9%** of 217,733; the worst by 77 times; 38% of queries at least once |
| by aggregate | sum 0.9%, avg 1.2%, min 0.5%, max 25.0% (of error_rate, 31.0%); region sums within 1%: none |
| within a shard; across shards | 6.0%; 14.9% |
| spikes in no scrape | **14.8%** of 2,722 |
| a site cut off for 6 s (two sites) | each region's sum read up to 8.2% low, and the reply said `"status": "success"` |

The host took about a tenth of the machine's CPU time away, which may explain the missed runs. Two earlier runs
missed none, on 15 to 16 cores, with 8.1 to 8.2% outside and 16 to 17% of spikes unseen.

### Two yardsticks, and every central process

The README once said "outside their bound: none against 8.9%", gave an age of 0.21 s, and set 0.7 cores against 18. Each flattered
Leeway. Prometheus stamps a result with the moment at which it evaluates samples that are up to 2 s old, so its 8.9% includes
staleness. Leeway stamps an answer with the instant of its samples, so its "none" did not. The age was on arrival, though a client
then holds the answer for a beat. The cores left out the relays, which do the work that Prometheus does when it scrapes.

    python3 ../shared/workloads/make.py kestrel w --seed 131 --seconds 100
    ./leeway bench --workload w --record r
    python3 ../shared/referee/referee.py w r       # offences, and latest_age_mean_s
    python3 ../shared/referee/tracking.py w r      # the truth of the moment
    python3 ../shared/prometheus/run.py w --interval 2s

One run each, one after the other, at `fa388a0`. Leeway was measured for 60 s and Prometheus for 40 s, in which it missed no
scrape and no rule. `run.py` judges results at their own timestamps. For the other yardstick we added to a copy of it what
`tracking.py` does: every 0.3703 s, compare each rule's latest result with the truth then (545,000 looks).

| | Leeway | Prometheus |
| --- | --- | --- |
| outside the bound at its own timestamp | none | 8.0% of 100,000 |
| outside the bound by the truth of the moment | 7.1% | 11.7% |
| the same, for sum; avg; min; max | 1.4; 1.0; 0.4; 19.1% | 2.3; 2.0; 0.4; 31.3% |
| mean age of the answer held, from its timestamp | 1.02 s | 1.00 s |
| cores of all central processes | 1.55 (coordinators 0.68, relays 0.80, catalog 0.07) | 13.1 |

- By the truth of the moment Leeway is off three fifths as often, which is a far smaller lead than "none" suggested.
- Prometheus is favoured in one way: a result counts as held from its timestamp, though a rule group took 0.11 s on average
  and no client fetched it. Leeway's answers count from their arrival. Prometheus's samples are also older than its timestamp.
- Leeway's spike notices are not counted, though they tell a client of a new maximum between beats.
- Prometheus took 15 to 18 cores in the earlier, longer runs. The README gives the lowest figure, which is this one.
