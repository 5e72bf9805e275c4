# A bench of a living fleet, which measures the product

## The problem

Every figure so far was of servers that never change, and the judge took each row of `sources.csv` for a member throughout. Real fleets are replaced and relabelled all the time.

Profiles at `5f83fb2f` also showed how much the bench added to what it measured. ZGC, which no package uses, took 40 to 60% of the relays' time with series. Compiling was 15 to 45% of the coordinators'
time in the measured window. 4,000 agents on a thread added 100 ms to every age. And with series the bench fell behind at every size ([611](bugs/bug-611-false-offences.md)).

## Who is a member

The judge cannot ask the catalog, since a server that the catalog lost is the error to be found. So the fleet notes when each run started, was answered, was ready, said goodbye and stopped,
and the clients note each retirement. [The rules](../docs/internals/bench.md#what-the-judge-checks) use those times alone.

| option | outcome |
| --- | --- |
| check only the values, against every choice of the servers in doubt | Not enough. A bound of 1% hides a lost server in any sum over more than about a hundred. |
| check each answer's `members` and `missing` exactly, and the values over what they leave | Chosen. One lost server shows at any size, and the numbers nearly always leave one choice. |
| a row of the workload for each run | Not built. A shard's edge could part a relabelled server from its key and its windows. A row is a server, and `changes.jsonl` says what it does. |

An answer names at most 100 of its missing, and a fleet-wide query of series has several hundred. The record used to drop the `reported` interval of such an answer, which would have made it neither checked nor usable.
It is now checked against the least and the most over all choices of the unnamed. For a difference or a quantile that is blunt: in a test with five servers, an error of 0.1% beyond the total of all five passed.

The judge no longer skips the `reported` interval of a ratio or a difference while a living member is missing, since on a living fleet that was most of them.

A group whose only server is new has no answer in any system, and yet makes its whole answer unusable. `usable_share` counts it so, and `usable_share_where_reported` shows how much that is.

**Starting while servers die.** The clients could have skipped the dead, but the outside referee counts every source from the start, and would rightly have found them left out. They list them in an inventory instead.

## Why the bench fell behind

The earlier guess, too many rows for a thread, was wrong. The lag began when the queries arrived and went away by itself a minute later. In that minute the fleet's one optimising compiler never stopped,
and the agents ran in profiled code, at about 70 us a row against 18. More players alone made it worse.

These are single runs on five cores, whose worst lag must be under 0.5 s.

| `--as-series --sources 4000` | worst lag | bounded | the fleet's cores |
| --- | --- | --- | --- |
| with `--faults --seconds 120`, at `5f83fb2f` | 18 s | 78% | 1.1 |
| the same with four players, and G1 | 28 s | 70% | 2.8 |
| for 50 s with one coordinator, four players and ZGC | 9.1 s | 57% | 3.2 |
| that with no optimising compiler | 0.63 s | 100% | 1.3 |
| that with less inlining, and no speculation that can be undone | 0.43 s | 99.9% | 0.96 |

| `--series --sources 3000 --queries 500 --seconds 80`, one coordinator | worst lag | bounded | the fleet's cores |
| --- | --- | --- | --- |
| at `5f83fb2f` | 6.3 s | 98.4% | 0.96 |
| four players, and those options of the compiler | 1.7 s, at the first step | 99.1% | 1.9 |
| that with G1 in the fleet | 2.8 s | 85% | 1.5 |
| ZGC with its heap touched beforehand, and speculation allowed; the queries happened to come after the first step | 0.20 s | 98.9% | 2.0, of which 1.0 collecting |

G1 is cheaper, but its pauses were 50 to 350 ms, and each makes thousands of reports late at once. So the fleet keeps ZGC and gets a larger heap, and the bench reports each role's collecting apart.
Relays and coordinators have their packaged options, which `JvmOptionsTest` compares with the script and the services.

**It is not cured while the whole cluster compiles.** With four coordinators, 13 JVMs saturate five cores for most of a minute. The first row's run then still fell 9 s behind in its warm-up, and 0.4 s after it.
With a heap of 2.3 GB in place of 0.9, its collector took 0.05 cores in place of 0.78. With that and `--warmup 100` it was 2.7 s behind in the first 25 s, and at most 0.11 s after.
So the limit of 0.5 s applies from 40 s before the measured part. That is the whole run for any warm-up of up to 40 s, and the lag of the whole run is still reported.

## The warm-up

Roles on many machines must agree on the start beforehand, so the bench cannot wait to see compiling end. An unrecorded rehearsal would have left answers unchecked. So `--warmup` lengthens the workload itself, all of it is judged,
and the cores spent compiling are reported, which shows whether 160 s was enough.

## What it first showed

These are single replays of the new membership, and none had an offence. The judge's first version found 20 false ones, of two kinds: a mean that allows for a relabelled server before it names it, and an answer without the catalog, which goes by an old roster.

| `--living` with | usable | worst 10 s | worst kind |
| --- | --- | --- | --- |
| `--sources 60000 --seconds 30` | 99.90% | 99.86% | `max`, 99.73% |
| `--faults --weather --churn --sources 6000 --seconds 145` | 98.8% | 88% | |
| `--faults --planet --sources 6000 --seconds 100` | 93.3% | 58% | |
| `--series --faults --sources 2400 --queries 600 --seconds 100` | 97.2% | 94% | percentages, 89% |

Two things cost series most. A relabelled server can have the window of one term of a ratio and not yet that of the other, and the answer then has no `reported` for up to 30 s.
And readings of 20 ms make a classic histogram's quantile about 20% wide, which spoilt 4 to 11% of those answers.

As real processes on five cores, `--series --living --sources 2000 --queries 300 --seconds 100 --warmup 160` was 97.8% usable, with no offence. Coordinators allocated 118 MB a second, relays 115 and the fleet 210.
The two lone relays took 0.060 cores for 226 servers. Even after 160 s, compiling was 22% of the coordinators' time, since so small a fleet warms their code slowly.

## The baseline

**The baseline is `527fb20b`.** [The benchmarks](figures-up-to-the-flat-path.md#the-baseline) have its figures for `kestrel`. It ran alternately with `6b929a23`, the first commit of this bench, on 32 cores. No run had an offence, or fell over 0.11 s behind.

| | bounded | reports | sources send | age, p50 | central cores | withheld by the host |
| --- | --- | --- | --- | --- | --- | --- |
| `6b929a23` | 100, 100, 98.5% | 1.91, 1.90, 2.04 | 14.6, 14.7, 14.7 | 0.31, 0.33, 0.41 s | 3.27, 3.32, 4.06 | 76, 44, 77 s |
| `527fb20b` | 100, 100, 100% | 2.00, 1.98, 1.96 | 14.6, 14.4, 14.7 | 0.28, 0.31, 0.35 s | 3.12, 3.24, 3.56 | 7, 11, 162 s |

At the baseline, compiling was 2% of the central cores, so 160 s is enough at this size.

**More threads for the agents were meant to lower the age, and it rose.** The earlier bench gave a median of about 0.17 s, and its sources sent 11.6%. A replay of 60,000 living servers sends 11.7%, so the excess comes from timing.
That has not been traced. The first suspect is that 60 threads of agents now outrun the threads that the relays share, and a report that is read over 15 ms late costs more datagrams.
The second is that a pause of G1 stops over a hundred relays at once. Setting `Sizing.AGENT_THREADS_PER_THREAD` to 1 tests the first. If the bench is changed for this, the baseline must be measured again with it.

`--series --living` has not been run on a whole machine, so the largest size that it holds is not known.

**The first suspect explains most of the traffic, and little of the age.** These are alternate runs of `testing/tools/reference-run.py weathered --seed 4402 --warmup 90 --seconds 70`, at `cfba32e1`. The referee found no offence.
The change has not been adopted, since it needs a new baseline. Its first run is unexplained.

| `AGENT_THREADS_PER_THREAD` | usable | reports | sources send | age, p50 | age, p99 | central cores |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 99.96, 99.98, 99.96% | 2.50, 2.47, 2.35 | 13.45, 14.19, 13.73 | 0.31, 0.30, 0.31 s | 0.37, 0.37, 0.38 s | 3.57, 3.47, 3.41 |
| 1 | **96.13**, 99.99, 99.99% | 2.66, 2.34, 2.45 | 12.25, 11.37, 12.24 | 0.32, 0.26, 0.27 s | **1.82**, 0.34, 0.34 s | 3.83, 3.15, 3.15 |
