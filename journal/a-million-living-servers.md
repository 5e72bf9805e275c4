# A million servers that come and go

**A million hold 5,000 queries on 16 coordinators, but 50,000 sink them.** [The runs that held](#the-runs-that-held) are at the end. The first four runs and two rehearsals took 237 core-hours.
The later ones, with those of [living series](a-thousand-small-machines.md), took 907.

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

### The fifth, at `091aac2f`: faster puts, and the same collapse

This and the later runs have [the cheaper beat](one-coordinator-of-a-million.md) in part or whole, and seed 51006. Coordinators had five cores and 8 GB, and the fleet's machines seven cores.
Enrolment took about 150 s, with up to half of the coordinators evicted. Puts began at 330 a second, but 90% of the servers were silent from 3 s on, and we ended the run after 85 s. Every coordinator's thread was 94% busy.
During enrolment a quarter of it went to decoding members.

The clients now write their record as they go, so the judge needed no help, except that we removed the kill, which had not happened. It found 9 offences of `reported` in 256,000 answers.
Two retired servers were named as missing 6.1 and 6.2 s after the acknowledgement, where it allows 5 s. No such answer was one to act on. We guessed at a postponed roster, but [the half million](#half-a-million-finds-a-wrong-answer) showed another cause of this symptom.

### A quarter of it passes

The same build and coordinators then held 250,000 servers and 12,500 queries, with seed 51007. Puts ran at 550 a second. The figures are [below](#the-runs-that-held).

### The sixth, at `19d3f159`: a million hold 5,000 queries

It ran on the [1,000 small machines](a-thousand-small-machines.md) once their own test had ended, with the delays removed and the MTU still at 1,500. 558 one-core machines played 1,800 servers each, and 396 others the relays, so every report crossed the network.
The rig forecast that 50,000 queries would collapse again, and these machines cost 18 core-hours a minute. So we asked the fourth run's question.

The fleet had enrolled 146 s after the machines were told to prepare, with two evictions and 6,300 adoptions on the way. While the queries were put, up to 31% of the servers were silent, but by 42 s only the workload's own 620 were.
One machine of relays was lost between 31 and 143 s. Its zones stayed heard, through their other relays.

The judge's machine took in only 17 MB a second from so many senders, where the record needs 45. We sent the parts to 24 machines after the run, and forwarded them compressed. All were complete but the lost machine's counters of traffic.

**Its one offence** is of `members`. A widened answer that lacked 1,122 of its 1,967 members, and was not to be acted on, left out two new servers that only their relays had heard, 0.1 and 0.8 s before. It was bettered 0.2 s later.
That is right if their zones were among the silent, which 100 names cannot show. A crashed server of one of those sites, which the better answer names first, is not among its names, so that zone probably was.

### The seventh, at `fbac0972`: 50,000 queries still sink it

This had the fifth's machines, and the whole of the cheaper beat. The fleet had enrolled and was calm 74 s before the start. Puts ran at 500 a second until 15,000, by when 94% of the servers were silent, and then nearly stopped.
We ended it at 95 s, with 18,000 put. Every coordinator's thread was 94% busy. From outside, the median machine was 51% busy and half full, and the busiest coordinator 60% busy.
In 365,000 answers the judge found 84 offences of `reported`. A search of the record for servers named outside their time found only ones that had left or been retired.
We did not try putting the queries slowly. The rig gives 1.3 s for a calm beat of them, and these machines took three times the rig's figure for 5,000.

### Half a million finds a wrong answer

The same build and coordinators then held 500,000 servers and 25,000 queries, with seed 51008. Up to a quarter of the servers were silent while the queries were put. Two late coordinators were evicted at 35 s, and by 63 s all was calm.

**All 2,088 offences of `reported`** are at the two beats of that takeover. Sixteen crashed servers, which had been retired 5 to 12 s before, were named as missing, also in answers to act on. One had been absent from the answers for six beats between, so no postponed roster explains it.
The new owner sent a zone's changed roster at once, but held its records back until the beat was over, trusting the relay to have its last owner's. That owner had never told it of the retirements, so the relay listed those servers as new.
A relay now gets the records before any changed roster (`c6cb4ba5`). Always sending them at once would also do, but would swell a failover's first frames for the zones that have not changed, which are most.
`PostponedRosterTest` fails without the change. No run on a cluster has had it, so we do not know that it accounts for all of the fifth's and the seventh's offences.

**The 3 offences of `members`** are like the sixth's, in answers that lacked nine tenths of their members.
The judge now excuses such a newcomer, if the answer says `zone_silent` and its unnamed missing could include all its members at that site. These four answers had the room. But records of gauges did not yet keep the reason, so they stand as offences.

## The runs that held

Each was made once, on 16 coordinators of which one was killed, and is given as the judge of its own commit saw it. Misses are in bold.

| | needed | a quarter | half | a million |
| --- | --- | --- | --- | --- |
| servers; queries | 1,000,000; 50,000 | **250,000; 12,500** | **500,000; 25,000** | 1,000,000; **5,000** |
| commit | | `091aac2f` | `fbac0972` | `19d3f159` |
| machines; `--spread` | | 30; 300 ms | 41; 300 ms | 978; 350 ms |
| answers | | 1,470,000 | 3,171,000 | 636,000 |
| offences | 0 | 0 | **2,091**, all in the warm-up | **1** |
| usable away from the fault; fleet-wide | 99.5% | 99.95%; 99.41% | 99.88%; 99.85% | 99.94%; 99.98% |
| settled after the fault | 4 s | 2.5 s | 2.5 s | 2.4 s |
| age, p50 and p99 | 0.8 s | 0.44, 0.67 s | 0.61, **1.02 s** | 0.57, 0.78 s |
| counting each report | under 6% | 4.53% | **6.07%** | 2.62% |
| a coordinator's thread, mean and busiest | | 40, 50% | 75, 84% | 68, 78% |
| cores: coordinators; relays; catalog | | 10.6; 7.1; 0.8 | 17.7; 18.9; 1.0 | 14.8; 35; 1.2 |
| one coordinator's heap after its last young collection | | 0.6 GB | 2.1 GB | 1.8 GB |
| CPU from outside: median machine | | 39% | 50% | not read |
| memory from outside: median machine | | 49% | 48% | not read |

Cores are as Linux counts them inside the machines, without the tunnels, and the million's relays are scaled up from 30 of their 396 machines. Memory from outside says little, since heaps were fixed and touched beforehand.

**What limits it next** is a coordinator's one thread. At a million, a fifth of it goes to digests, a tenth to writing to sockets, a tenth to finding the undescribed runs of each instant and a tenth to the catalog's log.
The last two are the whole fleet's, so more coordinators do not divide them. And nothing slows puts down while beats are late, so both larger runs were overloaded until their queries were in.

## The next question

Whether the slowest of 1,000 small machines spoils fleet-wide answers has [its own page](a-thousand-small-machines.md).
