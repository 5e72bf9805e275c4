# Living series on 500 machines, with threads and regions

## The question

It was written before the machines were borrowed. In [the rehearsal](a-thousand-small-machines.md), each machine of the fleet played about 4,000 servers and held their relays, so the replay lagged by 2.6 s and a paused process took 8,000 servers with it.
Neither is true of a real fleet. When each machine has about 100 servers, or a zone or two, what do four coordinators give over `planet`'s links: are 99.9% usable, on under 10% of streaming, and does each fault settle in 4 s?

**No more than 500 machines were to be had,** so it ran on 500. Each machine of the fleet then has about 200 servers, and each of relays about three zones.

## The run

It ran once, at `a5f0b9ecb`, with seed 9403 and `--seconds 240 --warmup 130`, at an MTU of 1,500. Four coordinators had eight cores each, 297 machines of one core played the servers, and 196 held the relays.
Half of the clients were in `apac-east`, which was cut off for 20 s. This seed puts 38% of the servers in `eu-west`.

| | needed | measured |
| --- | --- | --- |
| offences | 0 | 0 |
| queries admitted, of 6,100 | all | **2,636** |
| usable away from faults, as the judge counts it | 99.9% | **88.8%** |
| age, p50 and p99 | 1 s | 0.68, **1.61 s** |
| reports, for the queries that were admitted | under 10% | 4.5% |
| settled: the kill; the site's cut | 4 s | **5.1**; 3.1 s |
| the surge; the catalog's outage; the region's cut; the pause | 4 s | **128; 77; 30 s; never** |
| the cut region's own queries, inside it | 99.9% | **75%** |
| the fleet's lag; once compiled | 0.5 s | **2.7; 1.6 s** |

**It kept answering, and truly, but this is worse than the rehearsal and than [the first run on 1,000](a-thousand-small-machines.md).** The fleet enrolled within 50 s.
Before the surge, 98 to 99% of the admitted queries were usable at a calm beat, and every few beats up to a third came late. From the surge on, 260 to 1,030 were shed for 110 s, which is why the later faults count as unsettled.
The first seven questions were usable, in 3.4 to 5.0 s, and the other twelve were refused.

## The limit is the slowest coordinator

| | `us-east` | `eu-west` | `us-west` | `apac-east` |
| --- | --- | --- | --- | --- |
| seconds of processor that its machine used | 694 | 798 | 714 | 783 |
| seconds that its host withheld | 170 | **1,699** | 264 | 623 |
| its own thread, in ms a beat, from 60 to 135 s | 392 | 585 | 266 | 373 |
| all its threads | 1,219 | 2,141 | 892 | 1,747 |

The machine of the largest region's coordinator got a third of the time that it asked for, and its collector paused for up to 0.64 s. Its headroom swung between 0 and 63% from one look to the next.
Its profile was flat: digests 22%, rounds 17%, planning 10% and the roster 9%. No coordinator used more than 1.2 of its eight cores.

The level of shedding and the pace of puts are one for the whole cluster. So we take it that this one machine held back all four. The simulation [shows the same](bugs/bug-4301-one-slow-coordinator.md).
That is a fault of the design as well as bad luck: a real fleet will have a slow machine. The change that it calls for is to move zones and queries away from a coordinator that is late while its peers are not, even to a farther region.
That was not built, as it came to light too late to test. Nor was the run repeated on other machines, since a luckier draw would not have mended anything.

The machines' load from outside was not read during the run, and the logs of the small ones were not kept.
