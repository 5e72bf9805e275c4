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

The price is about 1,300 more lines, and each operator's use of spans written twice. `ProgramTest` holds programs to nodes that are kept awake, over random expressions and histories.

**What does not run as a program.** A block stays with its nodes while any of its expressions is unknown or not finite, or reads a metric that two inputs have, a declared gauge, timestamps, an offset,
`time()`, a deviation, a quantile on the server, or a window other than `rate` and `irate`. So does one with a window of over 15 minutes, if some input lacks its metric.

