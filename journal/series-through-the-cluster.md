# Series on their way through the cluster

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

## What is left

- A server that joins or restarts is missing from each rate until its window has filled.
- A ranking that is too wide is mended at the next beat, and not by a probe. So is a new ranking's first answer.
- Rounding to 14 bits now and then makes a 99th percentile straddle two buckets: 0 to 3 of about 500 a beat.
- A ranking of an expression over several terms lists all its keys.

`leeway simulate --series` checks the answers under faults against `SeriesQuestion`, which works out the truth by hand. It catches three planted bugs within seven seeds.
