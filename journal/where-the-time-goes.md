# Where the time goes

The main job is a beat: every 1.8 s, 60,000 living servers of series report, and 6,000 queries are answered. Each table is one run of this, on the measured minute:

    testing/tools/where-time-goes.py run FOLDER --series --living --sources 60000 --queries 5000 --seconds 100 --warmup 130 --seed 7703

A "machine" is a thread of agents, of relays or of a coordinator, in one beat. It has finished a phase when the flight recorder last saw it there, which is up to a few
samples of 10 ms early. Work that spills into the next beat is counted there, so no time passes 1,800 ms. A thread's time is the kernel's count, spread over the beat as its samples are.

## The limit

| work in a beat | how it was counted | core-ms |
| --- | --- | --- |
| agents send 75,000 datagrams | 5 µs each. Evaluating is done before the beat | 375 |
| relays receive and open 76 MB, and fold 40 million values | 3.7 µs and 1.7 µs for each datagram, and 5 ns for a fold | 605 |
| coordinators take 336,000 subjects and 4.6 million cells, and draft 42,000 groups | 0.2 µs a subject, 10 GB/s for cells, and 2 µs a group | 200 |

These are estimates from counts. On 32 cores they come to **about 40 ms** for a typical answer. A query with a server that has just died must wait 250 ms for it,
by the protocol, so the limit for **the slowest 1% is about 0.3 s.** The relays and coordinators together need 0.45 cores.

## At `0c237e072`, on one machine

The machine has 32 virtual cores of an AMD EPYC, and runs every role. Three builds of about 15 s each ran beside the measured minute by mistake, on three cores each.

| | measured | limit | times the limit |
| --- | --- | --- | --- |
| a typical bounded answer's age | 931 ms | 40 | 23 |
| the slowest 1% | 1,481 ms | 300 | 5 |
| cores of relays and coordinators | 8.3 | 0.45 | 18 |
| usable | 63%, since the rest were shed | | |

| ms after the beat | half | 90% | last | tail |
| --- | --- | --- | --- | --- |
| agents send their reports | 195 | 416 | 1,764 | 1,348 |
| relays send their digests | 638 | 1,449 | 1,799 | 350 |
| coordinators apply the digests | 657 | 1,361 | 1,758 | 397 |
| coordinators make their partials | 936 | 1,495 | 1,790 | 295 |
| coordinators answer | 1,287 | 1,724 | 1,798 | 74 |
| coordinators plan the next beat | 1,429 | 1,626 | 1,798 | 172 |
| clients have usable answers | 929 | 1,227 | 1,846 | 619 |

| threads | count | busy ms a beat | the busiest | until 90% are done, ms | computing | in the kernel | waiting for a core | idle or collecting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| agents | 64 | 67 | 69 | 416 | 11% | 2% | 27% | 60% |
| relays | 32 | 228 | 324 | 1,449 | 14% | 1% | 10% | 75% |
| coordinators | 4 | 1,088 | 1,101 | 1,724 | 58% | 5% | 10% | 27% |

The kernel's time is sending and receiving. Of about 3,000 samples of a coordinator's and some relays' threads in native code, 96% were waiting for a socket, and none was on a disk.
The collector paused a coordinator for 1.8% of the time, a process of relays for 1.0%, and one of agents for 3.1%. The longest pauses were 114, 86 and 150 ms.

**Coordinators are busy.** One thread computes for 1.1 s of each beat, even with a third of the queries shed. A quarter of that applies digests, a fifth folds and summarises them,
a third answers, and an eighth follows the roster and the queries. All four are within 1.2% of their mean, so none is last for being slower or having more work.

**Agents and relays wait.** The bench spreads the reports over 350 ms, since its one machine cannot send them sooner, and even so an agent waits for a core twice as long as it runs.
The busiest thread of relays has 42% more work than the mean. Why some agents and relays go on until the end of the beat was not traced.

So each coordinator's thread must be given less to do, both by doing less and by using more threads. The next cost is the bench's own crowding, which only separate machines can remove.

## The bench's first steps

The fleet was 5.7 s behind at its first step, 1.2 s at the 7th and 0.7 s at the 18th, where windows fill, and under 0.35 s otherwise. The limit is 0.5 s, so [the run fails](bugs/bug-611-false-offences.md).
In the first 13 s its players took 97 core-seconds, against 29 when steady, and its collector took 34. To keep the schedule, about 70 core-seconds would have to fit into 2.3 s, which is 30 cores
beside the relays and coordinators. The profile of a first scrape is flat: its largest part, playing the recording into new windows, is a fifth.

| option | why not |
| --- | --- |
| Start the exporters one by one in the warm-up. | It changes the workload, and spares the cluster a cold start that it must survive. |
| Give each agent a false scrape beforehand, to build its windows. | The agents would then hold samples that the judge does not know of. |
| Leave the warm-up out of the limit. | That was done once, and undone as an easing. |
| Give the fleet its own machines. | Chosen for runs that must pass. On one machine of 32 cores the run still fails for its lag. |

## On separate machines

The questions were written before the machines were borrowed. On one machine, threads wait for a core as long as they run, and the fleet misses its schedule.

1. With cores of its own for each role, does the fleet keep its schedule, and how much of the answers' age is left?
2. After each large change, what is then the bottleneck?

The smallest cluster that answers them has 17 machines: four coordinators and the clients with eight cores each, and twelve with six cores for the fleet and the relays.
They are virtual, and their traffic goes through tunnels that use their own cores. Clocks were disciplined by chrony and declared at 1 ms, and `--spread` was 100 ms.

### At `0c237e072`

The run was not judged, since the clients were still retrying their puts when it was ended. About half of the answers were usable, and most of the rest were shed.

| ms after the beat | half | 90% | last | tail |
| --- | --- | --- | --- | --- |
| agents send their reports | 72 | 123 | 1,545 | 1,422 |
| relays send their digests | 320 | 1,108 | 1,754 | 646 |
| coordinators apply the digests | 446 | 945 | 1,732 | 787 |
| coordinators make their partials | 617 | 1,371 | 1,740 | 369 |
| coordinators answer | 1,100 | 1,634 | 1,797 | 163 |
| coordinators plan the next beat | 1,297 | 1,600 | 1,795 | 195 |
| clients have usable answers | 840 | 1,147 | 1,816 | 669 |

| threads | count | busy ms a beat | the busiest | until 90% are done, ms | computing | in the kernel | waiting for a core | idle or collecting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| agents | 96 | 51 | 73 | 123 | 29% | 8% | 31% | 31% |
| relays | 48 | 145 | 372 | 1,108 | 11% | 1% | 3% | 84% |
| coordinators | 4 | 1,077 | 1,141 | 1,634 | 61% | 4% | 0% | 34% |

So the guess that crowding matters much was wrong. Reports arrive 0.3 s sooner, and answers only 0.1 s, since they queue for the coordinator's one thread.

### While the threads were built

Each row is one run on fresh machines, with seed 7703, and none that was judged had an offence. A loop that reads memory took 0.9 to 1.7 s on the coordinators' machines, so the rows differ by more than their code.
Every run failed for the fleet's lag at its first step, which was 2.2 to 5.9 s even here.

| what had landed | usable | age p50, p99, s | reports | puts never acknowledged | a coordinator's own thread, ms a beat |
| --- | --- | --- | --- | --- | --- |
| evaluators, workers for digests, and steps with a faulty checksum | 7.7% | 0.43, 1.79 | 2.3% | 2,068 | 888 |
| that mended, and watchers as homes | 67.9% | 0.80, 1.87 | 6.0% | 1,579 | 958 |
| cheaper zones, and shed weights by work | 82.0% | 0.63, 1.64 | 5.7% | 83 | 672 |
| summaries and plans on workers, and a fixed heap of 8 GB that is touched at the start | 99.39% | 0.55, 0.95 | 7.05% | 0 | 757 |

Only the last run shed nothing in its measured minute, so only its reports and its time are those of the whole load.

**The first was spoilt by a fault that one JVM cannot show.** The checksum of steps used a hash that is seeded in each process, so real links refused every keyed value. A bench of 400 servers would have found that in a minute.

**A wrong reading.** The second run's logs had 141 zones adopted and 200 relays swapped, which we took for a busy coordinator being thought dead. All but eight came after the run's end, when the whole fleet had stopped.
That is a hard case of its own, since the coordinators then collapsed.

### With evaluators and workers

This is the last of those runs.

| | measured | limit | times the limit |
| --- | --- | --- | --- |
| a typical bounded answer's age | 546 ms | 40 | 14 |
| the slowest 1% | 948 ms | 300 | 3 |

| ms after the beat | half | 90% | last | tail |
| --- | --- | --- | --- | --- |
| agents send their reports | 69 | 124 | 1,406 | 1,282 |
| relays send their digests | 405 | 805 | 1,724 | 919 |
| coordinators apply the digests | 292 | 662 | 1,788 | 1,126 |
| coordinators make their partials | 672 | 1,053 | 1,795 | 742 |
| coordinators answer | 617 | 921 | 1,795 | 874 |
| coordinators plan the next beat | 971 | 1,231 | 1,780 | 549 |
| clients have usable answers | 572 | 735 | 2,159 | 1,424 |

The rows of relays and partials include the replies to probes, which follow the first answers.

| threads | count | busy ms a beat | the busiest | until 90% are done, ms | computing | in the kernel | waiting for a core | idle or collecting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| agents | 96 | 48 | 55 | 124 | 27% | 7% | 30% | 35% |
| relays | 48 | 149 | 324 | 805 | 15% | 2% | 4% | 79% |
| coordinators' own | 4 | 757 | 787 | 921 | 59% | 6% | 3% | 32% |
| their workers | 28 | 20 | 24 | 921 | 2% | 0% | 1% | 98% |
| their evaluators | 16 | 172 | 252 | 921 | 16% | 1% | 3% | 80% |

**What stands in the way** is still the coordinator's own thread, which is busy for two thirds of the time until its answers are out. Its workers are 98% idle, since folding, the market, the roster and the queries' bookkeeping are not shared.
The four coordinators take 5.1 cores with their profiler, against a limit of 0.1, and their profile is flat. The busiest thread of relays has 2.2 times the mean's work, because active relays gather in a few of the bench's processes.
The slowest answers came in the surge, when the 99th percentile was 1.1 to 1.2 s, and at most 0.8 s in the half minute before it.

## Two more questions

These too were written before the machines were borrowed.

1. Did the threads and the steps make `kestrel` slower or dearer? That needs one quiet machine of 32 cores.
2. At full size, do the other servers' queries stay usable while half of the sites are silent? That needs the 17 machines.

**Gauges cost about the same.** These runs of `kestrel` had seed 8201, a warm-up of 70 s and a measured minute. All passed, and were 100% bounded.
The last two pairs alternated. Four earlier starts failed on a port that the machine had given to another socket, so the first two runs were not a pair.

| | `0c237e072` | | | with threads and steps | | |
| --- | --- | --- | --- | --- | --- | --- |
| central cores | 3.01 | 2.36 | 2.18 | 2.69 | 2.46 | 2.28 |
| of which coordinators | 1.29 | 0.98 | 0.91 | 1.15 | 1.10 | 1.00 |
| age p99, s | 0.29 | 0.50 | 0.22 | 0.28 | 0.26 | 0.20 |
| reports, % | 1.80 | 1.75 | 1.75 | 1.77 | 1.73 | 1.73 |

In both pairs the coordinators took about a tenth more, which was not traced. They now also write their history. The relays allocate a third less, and take no less time.

**A wide silence no longer collapses the coordinators.** In one run at `ccd41da03`, with seed 8301, 33,272 servers were cut off for 18 s of the warm-up. They were flagged in 2.0 s. No relay was swapped, no link broken and no zone adopted,
then or when the whole fleet stopped, and there was no offence. Whether the other servers' queries stayed usable was not measured apart, since the cluster was shedding before the cut.

**The heap may matter more than the machines.** That run's coordinators had the slowest machines of any: the loop took 1.6 to 2.4 s, against 1.0 to 1.3 s in the run that was 99.39% usable.
We first blamed them for its poor figures, but a second run on the same machines was far better. Neither had an offence, and both failed for a lag of 5 s at the first step.

| at `ccd41da03` | usable | age p50, p99, s | reports | puts never acknowledged |
| --- | --- | --- | --- | --- |
| seed 8301, with the silence, and a heap that grows to 8 GB | 74.05% | 0.70, 1.65 | 4.8% | 38 |
| seed 8302, with a fixed heap of 8 GB that is touched at the start | 98.84% | 0.63, 1.23 | 7.5% | 0 |

The first was shedding before its silence began. But the second also ran on memory that its virtual machines had used before, so the heap's part is not measured by itself, and the packages are unchanged.

## With puts in spare time, and a lighter thread

The question was written before the 17 machines were borrowed: what is left of the coordinator's own thread and of the age, and which of four settings of the collector costs least?

Each column is one run on fresh machines, with coordinators' heaps of 8 GB and the relays' of 3 GB fixed and touched. Neither had an offence or lost a put, and both failed for a lag of 2.5 to 3.1 s at the first step.

| | `01eb635f6`, seed 9103 | `0b01069af`, seed 9104 |
| --- | --- | --- |
| usable; the worst 10 s | 98.56%; 96.3% | 98.82%; 96.7% |
| age, p50 and p99 | 0.50, 1.24 s | 0.50, 1.48 s |
| reports | 7.57% | 7.42% |
| the surge settled in | 8.0 s | 3.0 s |
| a coordinator's own thread, ms a beat | 606 to 706 | 442 to 697 |

In the first, each coordinator had its own settings. All its threads took 2,381 ms a beat by default, 2,382 with early tenuring, 2,044 without G1's refinement, and 1,945 with both. The second has no refinement.

These tables are of the second. A typical answer's age is 12 times the limit of 40 ms, and that of the slowest 1% is five times the limit of 300.

| ms after the beat | half | 90% | last | tail |
| --- | --- | --- | --- | --- |
| agents send their reports | 78 | 164 | 1,785 | 1,621 |
| relays send their digests | 338 | 877 | 1,795 | 918 |
| coordinators apply the digests | 237 | 421 | 1,703 | 1,282 |
| coordinators make their partials | 638 | 1,435 | 1,784 | 349 |
| coordinators answer | 578 | 1,144 | 1,796 | 652 |
| coordinators plan the next beat | 960 | 1,282 | 1,797 | 515 |
| clients have usable answers | 517 | 807 | 2,484 | 1,677 |

| threads | count | busy ms a beat | the busiest | until 90% are done, ms | computing | in the kernel | waiting for a core | idle or collecting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| agents | 96 | 50 | 63 | 164 | 20% | 6% | 26% | 48% |
| relays | 48 | 143 | 340 | 877 | 13% | 1% | 4% | 81% |
| coordinators' own | 4 | 583 | 712 | 1,144 | 37% | 5% | 2% | 56% |
| their workers | 28 | 45 | 54 | 1,144 | 3% | 0% | 1% | 96% |
| their evaluators | 20 | 132 | 200 | 1,144 | 9% | 1% | 2% | 88% |

**The last ones are now last for stalls, and not for steady work.** Calm stretches lose about 0.2% of their answers. The rest goes in [bursts of one to three beats](bursts.md), when one machine is short of processor time, and in the surge's first beat.
The busiest thread of relays still has 2.4 times the mean's work, since the first relay of a zone to connect becomes its active one.
