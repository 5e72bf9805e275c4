# Series on their way through the cluster

Superseded by [cells](cells.md), which filters series as it does gauges. This entry describes the code at `4751128b`.

## The problem

Agents evaluate server expressions, and coordinators need their values for 5,000 queries over 60,000 servers. A server has about 30 expressions, some with dozens of
values. Coordinators may receive 54,000 reports a beat (10% of streaming), and a server should send one datagram a beat.

## One pipeline or two

The starting design made an unkeyed expression one more metric, with pools and probes, and left only keyed ones to a new path. That was not built, for these reasons:

- A session is dense in sources times metrics, and a change of its metrics ends it. Each new expression would have emptied every pool of its zones.
- Ticks need a scale, and an undeclared metric has none.
- A group counts as one report however many values it carries. Histograms and rankings, a third of the queries, change at every beat. So most groups would be reported anyway,
  and pools could save only the others.
- "No such series" would have been a third state in every class of the evidence code.

**Chosen: all series take the keyed path.** A relay combines each group at each beat, and nothing is allocated. Kestrel's 5,000 selectors make 32,278 distinct groups in its
zones, which is 6.0% of streaming before any bytes. Leases, presence, partials, the merge and the certificate are shared with gauges. The price is that a query of series has no
estimates and no notices, and that a looser bound saves no reports.

## Naming an expression

| option | why not |
| --- | --- |
| A number from the catalog. | Numbers are reused, or lost with a restore, and a late order could then give one another meaning. |
| A position in the last order that the agent obeyed. | A new relay does not know that order, and changing it disturbs the other expressions. |
| The hash in every report. | 250 bytes for 31 expressions. |
| **Chosen:** the hash, spelt out once and then numbered by the agent. | A lost report with new names costs one more round trip in the site. |

## Bytes

Measured in the simulation, on 17 zones (4,120 servers) of `leeway bench generate --series --sources 60000 --seconds 90 --seed 7`, with all its queries, four
coordinators and windows cut to 4 or 5 s after the first row. The script was not kept; `leeway bench --series` gives the whole figure. Each number is for one beat.

| step | groups reported | messages of tallies | messages of partials |
| --- | --- | --- | --- |
| Keys spelt out in each frame, and in each entry of a partial. Rankings already cut short. | 2,568 | 1,446 | 6,387 |
| Keys spelt out once a session, or once a partial. Rankings rounded to a quarter of their bound. | 2,568 | 723 | 2,163 |
| A group that has not changed is only named. | 2,498 | 723 | 2,163 |
| The depth of a ranking moves by 0.7 and not by a half, and nearer to its limit. | 2,498 | 674 | 2,001 |

Watching 3k leaders in place of 2k changed nothing (680 and 2,001). Groups and tallies grow with the fleet. Partials grow slowly: 3,144 for 11,452 servers at the second step.
The first row would be about 13% at full size, and the last just under 10%. Groups alone are 6.8%, so the margin is thin, and more distinct selectors would use it up.

A report averaged 865 bytes, and 2 servers of 4,120 needed two datagrams. The first report with all its names took three.

## Rankings

Each server has about 40 of 5,000 customers, so a sum by customer has hundreds of keys in each of thousands of groups. A relay lists the last beat's leaders and its own highest
keys, and gives one bound for the rest. The rest add up over the zones, so the depth is found from the results (`LeaderTracker`). It settled at about 84 keys a tally, where
we had guessed 36: a small group's highest keys are mostly luck. A new leader that comes out too wide also shows that the depth was too small.

A relay's own highest keys alone are not enough. A leader that some zone does not have is then bounded there by the rest, and a quarter of the first answers were too wide. The
second answer, which has the leaders, was bounded. After that 0 to 4 of about 500 rankings a beat were too wide, when a key leapt from outside the watched ones.

## At full size

The first run of 60,000 servers collapsed. The machine was full, but on separate machines each coordinator's thread was full too. Its profile showed:

| what | share of a core | change |
| --- | --- | --- |
| A partial was copied whole for each term that was appended to it. | 0.10 | The buffer grows by doubling. |
| Each term's keys were sorted at each pairwise merge, again by name, and again for a ranking. | 0.15 | One merge for all partials. Only the keys that may lead are sorted. |
| An answer that lacked members, or had wide buckets, was made again at the end of each wait. | not measured apart | It is made again only for new evidence. |
| A turn had 1,500 queries of any kind, and a late beat took turns with the next. | | A term of series counts as five queries, and the newest beat goes first. |

Every run follows, with 5,000 queries and no faults. Bounded leaves out the queries whose buckets are too wide. Traffic is in percent of streaming. Lag is the replay's
worst: over 0.5 s the bench fails a run, so **it failed every one that it judged**. The runs of 20,000 and 12,000 had 16 cores of a crowded machine.

| servers, seed | machines | code | coordinators | bounded | new query, longest | sources | reports | lag | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000, 611 | one, of 32 cores | `f8072840` | 4 | 0% | | | | 17 s | 1,040 writes unacknowledged. The fleet took 18 cores. |
| 60,000, 612 | 17, with 64 cores for fleet and relays | `e419dea9` | 4 | about a third, late | | | | | Not judged. The fleet started 35 s late. |
| 20,000, 613 | one | the first three changes | 4 | 0% | never | 19.3 | 18.6 | 35.5 s | Collecting the fleet's garbage filled the cores. Four false offences: see below. |
| 12,000, 614 | one, with G1 everywhere | all four | 4 | 93.7% | 5.5 s | 11.5 | 10.7 | 2.6 s | Servers were late at four beats. |
| 12,000, 616 | one | and the deeper first ranking | 4 | 84.1% | 8.0 s | 11.4 | 11.9 | 2.9 s | Servers were late at many beats. |
| 60,000, 617 | 17, as above | `eb091a15` | 4 | 25.1% | 48 of 95 never | 11.5 | 11.9 | 4.9 s | Too few cores for the relays. Each coordinator's thread was 96% busy. |
| 60,000, 618 | 33, with 160 cores for fleet and relays | `eb091a15` | 8 | 99.43% | 5.06 s | 11.13 | 10.01 | 0.503 s | Threads 38% busy. |
| 60,000, 619 | the same | `eb091a15` | 4 | 96.00% | 6.01 s | 11.16 | 9.45 | 0.521 s | Threads 73% busy. |

A deterministic replay of 60,000 (seed 615) was stopped unfinished after ten minutes. The last three runs had a profiler in each coordinator, which had 4 cores and a heap of 4 GB.
The last two had a spread of 200 ms, three processes of agents with ZGC on each machine, and relays with G1. The other two on several machines had 310 ms, and ZGC for both.

Why answers were not bounded, in the last two:

- **With eight,** one beat of 33 lacked three zones and 22 more servers for a moment. We did not find what held them up. The other loss was about four
  answers a beat that were too wide, most of them quantiles. Only 4 in the whole run were rankings.
- **With four,** the median answer took about 1.05 s at most beats, so many came after the last had expired at 1.2 s. Sources were late at two beats.
- **A new query** waits up to a beat for the agents' next reading, up to a beat for the next instant, and 0.6 s for its answer. A window of 10 s fills in 10.8 s. The bench's agents read half as often as the daemon does.
- **Reports** are mostly groups, whose number follows from the queries: 6.9% and 6.5% in these two. The rest is bytes, which differ little between four coordinators and eight.

The lag of seed 618 was in the first two steps, while the agents' code was cold. After them it was under 0.1 s.

In the run of 20,000 the judge found four `reported` offences at one instant. It took a server to have no value until the handover of its first step had ended. In the
case that we traced, that handover spanned the instant, and either value counts during one. The judge now allows that step's value, and no other.

### Overload

With 6,000 servers (seed 620), all four coordinators were confined for 20 s to one core, beside a busy loop. Over the run they used 1.8 cores.

| | bounded answers of those 20 s, however late | whole again after | evictions, offences, lost writes |
| --- | --- | --- | --- |
| long turns, the oldest beat first | 4,085, and none at all for 9 s | 2.6 s | none |
| short turns, the newest first | 18,526, fewer at each beat | 2.4 s | none |

That is one run each, and other changes lay between the two builds. No test pins the order of beats, since the simulation's turns take no time.

### A new ranking

With a first depth of 16k, 50 of 833 first answers were too wide, and cost a new query one more beat. With 64k, 5 were, on another seed. The depth then drops to 16k at once.
Listing every key at first was not tried, since all rankings may start at the same beat.

## What is left

- Four coordinators are too few for this workload on those machines. Of a thread's 0.73, answering takes 0.22, summarising 0.20 and planning 0.11. Series are summarised
  on one core, after the last digest. A zone's whole plan is sent again whenever one ranking's listing changes, which is at nearly every beat.
- A relay takes about 0.15 ms a server to make its tallies, so relays that share processors need far more of them than their mean suggests.
- No run at full size had faults.
- A server that joins or restarts is missing from each rate until its window has filled.
- A ranking that is too wide is mended at the next beat, and not by a probe. So is, rarely, a new ranking's first answer.
- Rounding to 14 bits now and then makes a 99th percentile straddle two buckets: 0 to 3 of about 500 a beat.
- A ranking of an expression over several terms lists all its keys.

`leeway simulate --series` checks the answers under faults against `SeriesQuestion`, which works out the truth by hand. It catches three planted bugs within seven seeds.
