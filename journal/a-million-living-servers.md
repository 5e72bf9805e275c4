# A million servers that come and go

**It does not work yet.** A million servers enrol and keep their leases, but on these machines 16 coordinators collapse once the fleet begins to change and queries are put, and do not recover. Four runs and two rehearsals took 237 core-hours.

## The question

Does the present design keep 50,000 queries usable over 1,000,000 servers of gauges, of which 1% are replaced and 1% relabelled each minute, on at most 16 coordinators, one of which is killed?

One machine cannot answer that. A million agents report within a third of a second of each beat, which takes about 150 cores at the bench's 44 µs a report, and they need 25 GB.
The [last million](separate-machines.md) was of a far older design, with 5,000 queries and a fleet that never changed.

| | needed | aim |
| --- | --- | --- |
| offences | 0 | 0 |
| usable away from the fault | 99.5% | 99.9% |
| settled after the fault | 4 s | |
| age, p99 | 0.8 s | |
| counting each report | under 6% | 3% |
| coordinators | 16 | 8 |

## Getting the bench there

Earlier runs used scripts that were written anew each time. [`testing/tools/machines`](../docs/internals/bench.md#on-several-machines) replaces them, and `SeveralMachinesIT` runs it on a living fleet.

| problem | what was done | otherwise |
| --- | --- | --- |
| The record is over 10 GB, and a lost machine takes its part with it. | Every machine sends its new lines to the judge's every 5 s. A lost shard is completed from the schedule, with nothing confirmed. | Copying at the end was the old way, and lost a meter's part whenever power failed. |
| 2,000 queries are about a region or the whole fleet, and the judge sorted their members' values for every answer. | Answers with the same members share a roll call and sorted values. A replay of 100,000 servers was judged in 36 s of processor time in place of 79, with the same figures to the last digit. | |
| A living fleet is never 99% bounded, so no fault ever "recovered". | The judge also gives the time until 99% are usable, and the usable share away from faults. | |
| Before the first step every answer names 100 missing members. | `--put-at-start`. The puts are then made under load. | Handing values over before the start would have changed what the judge takes for the truth. |
| A region must be cut on every machine within a beat. | Each machine drops the others' packets itself, on schedule, and the fault counts only while all did. | Beacons told when an outside cut had arrived, which once took 1.4 s. |

**The rehearsal**, at `62297c69`, had 31,250 servers, 10,000 queries and three two-core coordinators, on 9 machines. It failed, with 49% usable and 104,321 offences.

- The machines touch new memory at about 160 MB a second, so the fleet's process began 35 s late. The clients retired servers on schedule that had not yet crashed. Those enrolled again, as documented,
  crashed, and stayed missing, and the judge called them strangers. A fleet that was delayed on one machine gave the same, and the server that we traced there had been retired 3.7 s before it stopped.
- One offence was of containment, while the fleet was still 20 s behind. Such a server would explain it, but we had given the machines back with the record, and could not check. Read the verdict first.
- Puts ran at 150 a second, with the coordinators saturated and a third of their time in the compiler.

## The runs

57 virtual machines with 386 cores, in one region, with security on. Their traffic goes through tunnels that use their own cores, their speeds differ by up to a factor of two, and the host withheld up to 20% of one's time.

| machines | cores each | role |
| --- | --- | --- |
| 16 | 6 | a coordinator, with a heap of 10 GB, `--spread 300ms` and a flight recording |
| 3 | 2 | a catalog member |
| 32 | 8 | 31,250 servers, and both relays of their zones in two processes. So reports cross no network |
| 5 | 4 | 80 clients |
| 1 | 8 | the judge |

The workload is `--living --sources 1000000 --queries 50000 --seconds 120 --warmup 140 --seed 51002`, which has 4,267 zones and 80 measured seconds. A coordinator that was named beforehand is killed at 180 s, and started again 8 s later.
Clocks were disciplined by chrony to one machine's and declared at 1 ms, and the judge's slack was 2 ms.

### The first, at `94a748d2`: the fleet never finished enrolling

It took 210 s, with up to half of the coordinators evicted, so no query was put. Touching the heaps had taken 100 s, so everything also started at once, and late.

A late coordinator lost its zones one by one, in 10,096 adoptions. Each was an entry in the log, at which every coordinator added up the loads of all 4,267 zones twice. So they fell behind the log, stood down 191 times, and were evicted.

| share of a coordinator's thread | cause | change |
| --- | --- | --- |
| 36% | the balancer's sums, at each adoption | `Loads` keeps running totals. Its choices are the same, so an old log replays as it did. |
| 0.22 cores on other threads | TLS handshakes. By reading, a coordinator in doubt had each of its thousand relays dial all 15 others. | Beyond five coordinators it names one other, in turns. |
| 7% | each retirement searched a sorted map for every owned zone | a hash map |
| 5% | each candidate for adoption built a map of all zones | one lookup |
| 7% | merging the zones' lists of new runs after takeovers | none, since takeovers should be rare |

### The second, at `2ea37e36`: the coordinators could not greet each other

Half of the fleet enrolled within 90 s, with 1,680 adoptions, and the balancer was 2% of a thread over the run. Then enrolment stopped for good, with at most six coordinators active.

- Coordinators that were behind with the log were evicted, although one that is "only catching up" should keep its zones. Only a single entry of over 10 ms counted as catching up, and these were many quick ones. Their time is now added up.
  Sixteen coordinators also each had 1,000 claims in the log at once. They now share 4,000.
- On a new link a coordinator hands on every zone's list of servers that are not yet on the roster. That was half a million names for each open beat, and over the link's limit of 16 MiB. So the link was broken and dialled again, 5,897 times,
  and three quarters of a thread went to writing greetings. Those lists now have the limit that a partial's have: about 1,000 names and then five for each zone, with the rest counted.

### The third, at `17f8fd88`: a million enrol, and the first queries sink them

All had enrolled about 110 s after the first agents started, with 10 evictions and 2,991 adoptions on the way. With no query and no change, nobody was silent, and the 16 coordinators took 3.1 cores together, the relays 13.5 and the catalog 0.06.
A coordinator's heap then held under 1 GB.

At the first step the changes and the puts began together. Within seconds 87% of the servers were silent, and they stayed so. Only 3,013 queries had been put after 91 s, and we ended the run. Every coordinator's thread was 96% busy, on machines that were at most 56% busy.

| share of that thread | cause | change |
| --- | --- | --- |
| 20%, and 28% in the first 15 s | To find the range of a silent zone it walked the zone's members, for each metric and each new version. So being late kept it late. | A zone knows whether any member has a limit, and hands that to its next version (`5b17fecd`). That is reverted for now, since it decides what is assumed of missing servers and has no test yet. |
| 8% | merging the zones' lists of new runs | none |
| 6% | Each new subscription is answered with the descriptions of all the sender's zones, which the peer has already. | none; `Partial.asAmendment` could leave them out |
| 6% | encoding each partial's zones once for each of 15 peers | none |
| 6% | the puts themselves, at about 25 a second | none |
| 5% | Each retirement looks for its server in every owned zone. | none |
| 3% | Each silent zone is searched for every relabelled server. | none |

Another run of 50,000 queries would have told little: at 2 ms of every coordinator's thread each, they cannot be put within the warm-up. So the next asks a smaller question. Does the same fleet hold 5,000 queries, as the older design's did?

### The fourth, at `5b17fecd`, with 5,000 queries: the same collapse

It had three machines of clients. The fleet enrolled again, and at the first step it collapsed as before: 3,070 queries after 72 s, about 80% of the servers silent, and no bounded answer after the warm-up. Counting each report, traffic was 3.6%.
From outside, the coordinators' machines were at most half busy and half full. The 16 took 20.8 cores together, the relays 34.8 and the catalog 0.3. The bench kept to its schedule within 0.4 s.

Silent zones' ranges had fallen from 20% of the thread to 11%, so that was a cause and not the cause. The largest parts were now these, and none is mended:

| share | where |
| --- | --- |
| 14% | `UndescribedMembers.findWithRunsBehind` searches each silent zone for every relabelled server. Those pile up while claims wait for a healthy owner. |
| 9% | `ZoneLists.learn` merges lists again for every partial. |
| 6% | a put finds its members |
| 4% | `AnsweredQueries.update` |
| 3% | greetings, since links between peers are dropped and dialled again |

No one item would save it. Work for silent zones is done by every coordinator for the whole fleet, so more coordinators do not help, and a late beat is always followed by a later one. We have not separated the first puts from the first changes as the trigger.
A replay cannot show this, since its coordinators are never late. The next step is one coordinator, with a million-server roster and most zones silent, timed on one machine.

**The judge found 186 offences.** The clients were still retrying when the run was ended, so we completed their part by hand, with every put and retirement sent on schedule and none acknowledged.
That makes durability unchecked and the usable share meaningless. The judge took 4 minutes on 8 cores for 95,759 answers. None was an offence of containment. We traced the six examples that it printed, all of widened answers:

- 182 are `reported`. In the three examples, a server whose goodbye was confirmed at 4.5 s was still named as missing at 13 and 15 s, where the judge allows 5 s. That errs on the wide side. The product was wrong. A late owner had left its relay with the roster from before the goodbye. It took every record
  that only the relay's roster had for a new one, and listed it as joining. The zone was silent from then on, so that list stayed in force. Of an earlier roster it now lists only a twin, or a retired agent that is still heard (`PostponedRosterTest`).
- 4 are `members`. In the three examples, an answer that was not to be acted on left out a new server that only its relay had heard, 0.2 to 5 s before. Those answers were right: at each of those instants,
  other answers name steady servers of the same sites as missing, so the relays went unheard. The judge excuses that, but reads only answers that follow a put's acknowledgement, and our completed record had none.
  We had blamed the limit of 100 names, wrongly, and the judge is unchanged. It did not print the fourth.

## The next question

Does the slowest of 1,000 small machines spoil fleet-wide answers? Their own clocks, stalls and losses cannot be had on fewer. That run is of 60,000 servers with `--series --living --planet`, at an MTU of 1,500.

**Its rehearsal**, at `6463c346`, had 1,200 servers and 100 queries on 20 machines, most with one core, in four places with `planet`'s delays and losses. A coordinator was killed, a site and a region were cut off, a process of relays was paused,
and one machine of the fleet was destroyed 28 s before the end. The record survived, and had no offence. 90% of the answers were usable away from the planned faults, a figure that includes the lost machine's silence.
The kill settled in 2.3 s, and the cuts in under 1 s. The pause took 13 s from its start, but it lasted 7 s and held both relays of 674 servers. The surge took 5.9 s, which we have not traced.
The machines' own agents were not queried, since their coordinator's certificate lacked its name. That was mended, and tried on one machine only.

## Before that: does the product hold 60,000 living servers with series?

Do relays, coordinators and clients hold 60,000 servers of `--series --living` and 5,000 queries, on `planet`'s links at an MTU of 1,500, when the fleet does not share their cores?
[One machine collapsed](living-series-in-real-processes.md) with the fleet taking over a third of its cores, so it cannot say. The cluster is sized from the run of 16,000 servers, for cores that are half as fast: about 220 cores.
It has the plan, the faults and the commands of the run on 1,000 machines, so it is also that run's rehearsal.

## The run on 1,000 machines goes ahead

The question is [the one above](#the-next-question). It was meant to wait until the million had passed, which it has not. It is run all the same, since it is of 60,000 servers, which now hold on 66 machines, and since nothing smaller has 1,000 clocks and stalls.
