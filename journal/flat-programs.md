# An agent's steady beat is a flat program

**The problem.** With `--series`, the bench's agents took 2.7 cores at 12,000 servers, and may take 4 at 60,000. In a profile of the fleet's process, 53% of the time went to walking the graph of expressions,
8% to reading their logs for a report, and 15% to the collector. No method stood out: an agent with 30 expressions touched several hundred objects at each scrape, and each was a miss of the cache.
Rule files add thousands of expressions, nearly all on metrics that a given server lacks, and each of those was walked too.

**The choice.** Which series there are changes seldom, and all the hard rules are about such changes: resets, gaps, new counters, failed inputs, NaN. So the nodes keep those rules, and run only when one applies.
After they have run, each says what arithmetic it did, and that becomes one array of instructions with guards. Selections, groups and joins vanish into register numbers. A rate stays an exact amount until the end, and is divided once.
A run works on registers that belong to the thread, and commits only if every guard holds, so falling back needs no undoing.

Expressions are divided into blocks that share no metric, so a new customer wakes only the expressions about customers. A block whose metrics no input has sleeps, and its windows are filled from the recording if one appears.

| option | why not |
| --- | --- |
| Make the nodes' values one array, and delete nothing else. | A leaf would still be a chain of nine objects. Even with all in the cache a scrape took 44 us. Not built. |
| Write every rule as instructions, and delete the nodes. | Labels, windows and reasons for being unknown are not arithmetic, so the nodes would remain under another name. Not built. |
| One program for all of an agent's expressions. | Any change would then cost as much as the old way. Not built. |

The price is about 1,500 more lines, and each operator's use of spans written twice. `ProgramTest` holds programs to nodes that are kept awake, over random expressions and histories.

**What does not run as a program.** A block stays with its nodes while any of its expressions is unknown or not finite, or reads a metric that two inputs have, a declared gauge, timestamps, an offset,
`time()`, a deviation, a quantile on the server, or a window other than `rate` and `irate`. So does one with a window of over 15 minutes, if some input lacks its metric.

## What each change gains

All figures are single runs on a busy virtual machine, and are good to perhaps 20%. The first table is of one thread that plays 3,000 of the bench's servers, with 30 expressions each and no sockets.

| for each agent and beat | scrape | report | scrape, with 8 agents that stay in the cache |
| --- | --- | --- | --- |
| the nodes alone | 107 us | 24 us | 44 us |
| programs, tapes and sheets | 58 to 72 us | 20 to 25 us | 25 to 29 us |
| and a change of series that hashes only the new ones | 57 us | 20 us | 22 us |

| one metric of 2,000 series, and 4 expressions | before | after |
| --- | --- | --- |
| steady | 263 us | 142 us |
| a customer is replaced at every tenth scrape | 513 us | 369 us |
| at every scrape | 2,519 us | 1,844 us |

In those last two rows a result had too many keys, which keeps its block with the nodes.

| `bench --series --living --sources 6000 --queries 500 --seconds 90`, on six cores | the fleet's cores | of which collecting | allocated | age p99 |
| --- | --- | --- | --- | --- |
| before | 1.21 | 0.12 | 113 MB/s | 0.76 s |
| after, with shared keys and labels, and G1 | 0.72 | 0.07 | 80 MB/s | 0.51 s |

Both runs fell over 2 s behind at some step, which the bench calls a failure.

**The collector.** With programs and ZGC, a run of 60,000 collapsed. Each agent held 3,200 objects and 315 KB, ZGC took 10 cores to mark them, and the heaps filled. So a fleet with series now has G1 with a young generation of 96 MB.
At 6,000 servers and three threads it pauses for about 25 ms each second. Shared keys and labels, and the bench's cheaper listing of series, were not measured apart. Making series is about 5% of the fleet's time.

**The daemon.** Side by side for 90 s, with the load of `testing/tools/agent-cost.py`, it went from 1.14% of a core and 84 MB to 0.99% and 86 MB. That is too short for its 15 minutes to fill.

## Wrong guesses, and what is left

- The arithmetic was expected to take 6 us once it was flat, since the prototype takes 4. It takes about 15, spread evenly over checks of exactness, outward rounding and the interpreter. Recording takes 6 and encoding 8.
- Programs were expected to give four times in real processes, and gave 1.7. They are now 12% of the fleet's time. Reports and sockets are 39%, the collector 20%, and the nodes, after a change, 13%.

So a beat takes about 215 us, where 120 are allowed. The next steps are to write a report's bytes once and not four times, to free a running block's nodes, and to run a program while windows are still filling.
[agents-from-the-first-second](agents-from-the-first-second.md) goes on from here.
