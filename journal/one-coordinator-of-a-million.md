# One coordinator of a million servers

**The aim of 0.3 s a beat was missed.** With 50,000 queries, one of 16 coordinators needs 1.3 s of each 1.8 s on a busy machine. But a beat with most zones silent now costs a little less than a calm one, where it cost twice as much.

| queries, coordinators | calm | 80% of zones silent | longest turn while silent |
| --- | --- | --- | --- |
| 50,000 on 16, before | 1.83 s, 427 MB | 3.68 s, 1,519 MB | 1.45 s |
| 50,000 on 16, at `ace1932b` | 1.28 s, 293 MB | 1.15 s, 277 MB | 0.18 s |
| 50,000 on 32 | 0.82 s, 212 MB | 0.65 s, 160 MB | 0.12 s |
| 5,000 on 16 | 0.41 s, 110 MB | 0.39 s, 82 MB | 0.07 s |

Each is the mean processor time and allocation of five or six beats of one run, at a load of about 100 on 32 cores. The first two ran side by side.

## The problem

[Four runs](a-million-living-servers.md) collapsed with every coordinator's thread 96% busy. A late beat cost more than a punctual one, so none recovered. A replay could not show that: a million agents do not fit in one, and its coordinators are never late.

## The rig

[`leeway time-beats`](../docs/internals/bench.md) runs one real coordinator with the whole catalog: a million living servers, and 50,000 queries of seed 51003. Its own sixteenth of the fleet has real relays and agents, in the simulation.
Fifteen stand-ins write the other zones' changes to the log. Each answers a partial, a probe or a move with one of like size, whose members are exact and whose values are drawn from the real servers'.
After 15 beats, 13 of them send only lists and record no more runs, so 80% of the zones are silent and about 500 more runs are behind at each beat.

| other designs | why not |
| --- | --- |
| 16 real coordinators | 30 s for each beat |
| one coordinator's inputs, recorded and played back | Digests follow plans, so any change to the planner would spoil the record. |
| made-up digests too | They are a third of the work, and their sizes follow from the filters. |

**What it leaves out.** It has no TLS, system calls or HTTP, which took another fifth of a real thread. Its peers all speak at once, send no spikes, and have no late reports. Time stands still while it works, so it shows what a state costs and not how a cluster gets there.
The agents empty the caches between its turns. The work is mostly waiting for memory, and the same build's figures differ by a quarter with the machine's load.

Its first version left the real coordinator a zone without a relay. No feedback on a wide query then matched its own zones, those terms were never planned, and digests were twice as large. That was a fault of the rig, but an overloaded cluster has it too, and the table's last row came of it.

## What kept a late coordinator late

These are milliseconds of a silent beat, from a sampling profiler, at a load of 70 to 115 on 32 cores. "Before" is from the rig's first version.

| before | after | cause | change |
| --- | --- | --- | --- |
| 2,008 | under 12 | Silent zones' members were to be only counted. But to leave one relabelled server out of the count, an answer listed them all, and a living fleet always has one. | The count is corrected without the list. Naming 100 lists at most 100 zones. |
| 255 | 26 | Each batch of answers worked out each silent zone's range, and each new version of a zone walked its members. | An instant remembers them (`CommonRanges`), and a zone knows whether it has any limit. |
| 129 | 29 | Terms that lacked most of their members were probed early. | They are not, unless they have an alert. |
| not timed | | A query was answered again for each late partial, up to three times a beat in the fourth run. | Only if that could make it usable, or under a quarter are unheard. |
| about 200 | | A term gets no plan while its home hears other zones than it does, and without a plan every group is reported. | Its first plans go by a guess at the result. The figure is the difference between the rig's two versions when calm. The change itself was not timed. |

## A calm beat

| before | after | cause | change |
| --- | --- | --- | --- |
| 67 | 12 | Every query's home followed every roster. | Beyond 2,500 queries they take turns. Alerts still follow each. |
| 48 + 36 | 11 + 19 | Prices and layouts followed each version of the next roster, and an open beat's roster fell out of the caches. | From 10,000 servers, relays get the next roster once it has stopped changing. It is priced before its beat. |
| 38 | under 4 | Each partial had the owner of every covered zone looked up. | Only if two partials overlap. |
| 37 | 11 | A retirement searched every owned zone. | Only those whose versions have changed. |
| 34 | 8 | The balancer weighed all zones at every beat. | A balanced fleet is weighed at one beat for each 500 zones. |
| 33 | under 5 | Each zone with an absent member was searched for every relabelled server. | They are kept by zone. |
| 24 | under 8 | The roster's heap was added up for each version. | Only changed zones are measured. |
| 88 | 65 | One absent member made a term read all its zones' tallies again. | Only the tallies that are not plain are read. |
| 43 + 6 | 27 + 21 | Quantiles that share a group sent each other's bins in their partials. | Each sends those near its window. **This gained the sender nothing.** It is kept for the receivers, whose share the stand-ins understate. |
| 1,600 kB | 1,330 kB | Between a median's window and a high quantile's, each member had its own bin in the digests. | A gap is one bin. The time saved was within the noise. |

A judged replay of 12,000 living servers with 5,000 queries was 99.99% usable before and after the changes to homes, rosters, totals and bins. Its coordinators received 9% fewer bytes.
Finding the zones that pins rule out tested every zone for each newly answered query, and now uses an index.

## What only real machines showed

These are shares of a thread in the fifth run of a million, at `091aac2f`, and in a calm run of 250,000. The rig does not reproduce them, so their gains were not measured one by one.

| share | cause | change |
| --- | --- | --- |
| 48% while enrolling | Each member in a claim or a list had its texts interned, and its gauges checked and sorted. | A message's members share one reader, and recent texts are cached. |
| 15% | Load makes round trips look long, so zones were measured from everywhere, and each measurement had all successors chosen again. | A large fleet's coordinators record distances in turns. |
| 25% | Any partial that changed a list had all undescribed runs indexed again. | Answers wait 2 ms for each hundred runs before that is repeated. |
| 6% when calm | The lists in force were collected again each time, and a spike or a late report indexed another coordinator's zone. | An instant keeps its lists, and a lone server is tested by its labels. |

Learning a beat's lists again once its roster is settled (`de4f2026`) was taken out. Its test passed without it, since a round now begins with a settled roster and recounts.

## What is left

No method takes over 4% of the thread. A third goes to the digests and moves of about 290,000 subjects, most of which are one server of a pool, and each of which costs a few misses of the cache at every beat.
A fifth goes to answers, and a tenth each to partials, plans, and estimates with notices. To reach 0.3 s, a coordinator needs more threads, or a pool's terms must share one subject for each server.
