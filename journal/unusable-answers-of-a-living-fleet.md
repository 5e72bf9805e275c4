# Why a calm living fleet was only 99.8% usable

**Problem.** The target is 99.9% usable away from the surge. Replays of `--series --living` gave 99.8%, and 98.7% for ratios. The guess was new servers whose windows were filling, or [bug 1653](bugs/bug-1653-relabelled-server-in-a-ratio.md). It was neither.

## The trace

A temporary patch printed each unusable answer, with the servers that each of its terms missed. The table counts the last answer of each query and beat. Each column is one deterministic replay, before and after the fix.

- **Small:** 4,000 servers, 2,440 queries and seed 44012. It counts the measured beats that the judge calls calm, which begin again 6 s after the surge.
- **Large:** `--sources 8000 --queries 800 --seed 44014 --seconds 30 --warmup 50`. It counts the beats from 35 s, when the windows have filled, until the surge.

| cause | small, of 58,183 | large, of 10,604 |
| --- | --- | --- |
| A relabelled server is missing from one side of a ratio or a difference. | 34, then **0** | 34, then **0** |
| The interval is too wide, before the surge. | 14, then 14 | 3, then 3 |
| The interval is too wide, after it. Nearly all are in the 7 s that follow the judge's allowance. | 84, then 82 | |
| A query has just been put. The judge excuses its first 5 s. | 12, then 11 | 7, then 7 |
| A ranking over one rack does not tolerate a server whose labels have just changed. | 1, then 1 | 0 |

No new server was ever missing from only one side, since all its windows fill together.

## The relabelled server

It was always for exactly one beat, the first at which the server counted under its new labels, whatever the window. So no window was filling: the recording fills a new one at once.
The expression had been ordered after the input's last reading, and was first evaluated at the next one. This is [bug 3260](bugs/bug-3260-relabelled-server-in-one-side-for-a-beat.md).

| option | why not |
| --- | --- |
| The coordinator takes the server out of the other side, or allows for it. | A tally cannot give back one member, and nothing limits one server's part of it. |
| The relay leaves the server out of all the subjects that it has just joined. | Subjects are shared by terms, so the relay would have to learn which belong together. |
| The agent withholds all its values until the new ones are ready. | The server would be missing for another beat from every query, and from every alert. |
| Every agent evaluates every new expression at once. | That runs on the thread that reports, so it has only a small allowance of work. A new query over a large page would at first be over a limit, and a load of 5,000 queries would delay reports. |
| **A relabelled run does so, until it counts.** | |

Only the last was measured. It changes no rule of evidence: the evaluation is the one that a sample of gauges already causes. It waits if no input has been read under the new labels,
since the server is then missing from both sides anyway, and an expression that overran the allowance would lose its window.

| | small | large |
| --- | --- | --- |
| usable away from the surge | 99.79%, then 99.84% | 99.84%, then 99.94% |
| usable ratios, with the surge | 98.68%, then 98.93% | 98.65%, then 99.66% |
| messages from sources, in percent of streaming | 15.65, then 15.65 | 12.62, then 12.62 |
| offences | none | none |

## The intervals that are too wide

These are the larger cause in the small replay, and are not mended. Two changes of its workload, on only the queries in question, told them apart. They were experiments, and the workload is as it was.

| workload | too wide before the surge | in the 7 s after its allowance |
| --- | --- | --- |
| as it is | 11 | 67 |
| readings take no time | 7 | not counted |
| no reading ends within 60 ms of a beat | 3 | 0 |

**Most come from a reading that is handed over at a beat.** An agent knows the instant only to about 15 ms, so it must report both the old result and the new. While the surge leaves the windows, those are far apart.
The daemon, the library's instruments and the Micrometer registry hold a reading back until it is clear of the beat (`SamplingScheduler`). The servers of the bench and of a replay publish at a fixed phase instead, so the same few do it at every beat.
With those phases moved, the whole small replay was **99.98%** usable, both with the surge and away from it. No coordinator can soundly narrow such an interval.

The rest are differences of two rates of 10 s over a few servers, where the 20 ms that a reading takes use up a bound of 1%.

## Other checks

Two replays of 2,400 living servers with `--faults` had no offence. The simulation's trials never reload an agent, so they do not reach the fix.

Two runs on real processes, on four cores of a busy machine, **failed and give no figure:** the bench fell 2.5 s behind with 3,000 servers and 1,250 queries, and 1.3 s with 1,500 and 400.
In the second, once the coordinators had stopped shedding, 11 servers were relabelled, and none of 3,591 answers with two terms lacked `reported` while only some members were missing. The old code was not run beside it.
