# On separate machines

Until these runs, everything had been on loopback. The machines were virtual, with 4 GiB a core. Their traffic went through
tunnels that used their own cores, and their processors differed by up to a factor of two, so speeds are rough. Security was
on. Every record below was judged by the outside referee and by `leeway bench judge`, except where it says otherwise. The recipe
is in [../docs/internals/bench.md](../docs/internals/bench.md). Misses are in bold.

**Clocks** began up to 46 ms apart, and up to 25 ppm. We slewed them to the clients' machine and declared 1 ms. Where we
summarised the measured offsets, they were 0.25 ms or less at p99, and 0.45 ms at worst. The slack that round trips can prove
was 81 to 85 ms between regions and 3 to 17 ms otherwise. We judged with 2 ms, which is stricter.

## 36 machines in two regions

MTU 1,500, and 80 ms between the regions. 3 catalog members (2 and 1), 4 coordinators, 8 one-core machines of relays and 20 of
servers. The `churn` workload with 20,000 sources, for 440 s, so puts and deletes never stopped. Each fault lasted about 6 s;
beacons between the machines told when it really began and ended. There were seven runs, and **none had an offence** or an
unacknowledged write.

1. The first was 98.8% bounded away from the faults that its beacons saw, and is not in the table.
2. The second was on the change that became da34be2. We had also given the bench's own JVMs shorter pauses, and moved the last
   cut, which had fallen after the end.
3. The third was on e47f986. Its scripts were written anew from this page, so the victims and the sizes of the coordinators'
   machines (two cores) may differ from the second's. Its last two faults fell after the end again. So a coordinator was cut
   from the relays in a short run of its own, once in each region.
4. The fourth was on 03be191, after two fixes for the third's misses. It had the same workload, victims and times, with
   the last two faults where they had been meant to be, and the processes started 45 s before the start and not 60. A review
   who compared the two found it as strict, as far as the kept files show; those do not include the seed.

Each cell has the time to recover, and then the bounded share of the dependent queries. The limits are the one-machine
targets, with a second added to times.

| fault | limit | second run | third run | fourth run |
| --- | --- | --- | --- | --- |
| a coordinator cut from its peers: both ways, unheard, deaf | 4 s | 1.4, 1.3, 3.3 s; 96, 100, 95% | **4.2, 7.4, 6.5 s**; 98, 76, 89% | 2.0, 3.6, **4.8 s**; 100, 99, 91% |
| cut from the catalog: both ways, deaf | 4 s | 2.9, 1.0 s; 96, 99% | 2.8, 3.4 s; 99, 99% | 3.0, 3.2 s; 99, 99% |
| cut from everyone; without power; paused | 4 s | 1.4, 1.5, 1.8 s; 99, 99, 100% | **7.5**, 1.6, 1.7 s; 94, 98, 100% | **5.3**, 1.5, 1.7 s; 98, 98, 100% |
| cut from all relays, and from nobody else | 4 s | not tried | 4.0, 4.0 s; 69, 70% | **4.7 s**; 77% |
| its clock stepped by 0.7 s | 4 s | 0.9 s; 100% | 3.7 s; 98% | 2.4 s; 93% |
| a quarter of the sites cut off, with their relays | 3.5 s | 2.6 s | 2.7 s | 3.4 s |
| 1,000 servers unheard | 3.5 s | 2.9 s | 1.9 s | 1.9 s |
| the regions cut apart | 3.5 s | 3.2 s | **4.2 s** | **4.0 s** |
| its independent queries | 99.5% | **91%** | **99.0%** | **98.7%** |
| those three cuts were flagged in | 3.6 s | 1.6, 0.8, 1.2 s | 0.6, 0.9, 2.0 s | 0.5, 0.7, 1.9 s |
| each catalog member cut off in turn | | 2.5, 2.6, 3.0 s; 86, 89, 96% | 0.7, 2.1, 2.2 s; 100, 99, 100% | 0.4, 2.3, 2.2 s; 100, 96, 100% |
| two without power in turn; one paused | | 2.0, 0.5, 0.8 s; 100% | 1.9, 2.2, 2.2 s; 100, 96, 99% | 1.6, 2.1, 2.1 s; 100, 94, 99% |
| one replaced with an empty disk; then another cut off | | 3.6, 0.5 s; 99, 100% | 2.0 s; 100%; not tried | 1.9, 0.6 s; 99, 100% |
| a machine of relays without power; paused | | 1.4, 2.1 s; 100, 91% | 3.2, 2.1 s; 88, 86% | 1.1, 3.7 s; 100, 89% |
| 2,000 servers' clocks stepped by 0.7 s, and back | 99% | 4.8 s; **78%** | 4.8 s; **70%** | 4.5 s; **76%** |
| away from faults | 99.5% | 99.99% | 99.99% | 99.99% |

**Why the third run missed.** Neither of the first two causes can show on loopback.

- *Watches reconnected four at a time.* A connection to the other region takes 165 ms, so after a coordinator was cut off, about
  125 clients came back in fours for 5 s, although the answers were bounded again after one beat. Changed in 05452e8.
- *A coordinator that was being cut off evicted healthy ones.* It was meant to wait if it had lost most of its peers, but it
  loses them one by one, and acted on the first. Once that left another with 15,233 of the 20,000 sources. Changed in d276c20.
- *Regions apart.* The catalog's leader was in the smaller region, and the election took a second. After the heal, that region's
  member and coordinators took 2 to 3 s to be back.
- *Stepped source clocks.* After a step an agent must ask the time before it reports. In the second run we guessed that a
  thousand on one core could not do so in time. But at one of the widened beats, all 1,772 silent sources were on other machines, which
  shared the stepped one's relays. So it is probably the one-core relays that a thousand hellos at once hold up. We did not profile them.

**The fourth run still misses.** In the three cuts from its peers, only the coordinator that was cut off was evicted. But with one
deaf, or cut from everyone, some clients' answers still expired and came back late. Watches are probably still slow to move
80 ms away; we did not trace it. Cut from its relays, a coordinator's zones were adopted, but two beats were widened first.
The regions and the stepped clocks missed much as before, since nothing had been done about them.

### Three more runs

We then [traced each miss](far-recovery.md) on one machine. These runs have the fourth's workload, victims and times. The fifth was on the change
that became 9891f02, and its last two faults fell after the end. The sixth was on 1cde513. The seventh was on 1d24298, which mends the sixth's one slow
recovery, and was started at the same point of the beat so that every fault fell as it had in the sixth.

| fault | limit | fifth run | sixth run | seventh run |
| --- | --- | --- | --- | --- |
| a coordinator cut from its peers: both ways, unheard, deaf | 4 s | 1.6, 2.1, 2.4 s; 91, 98, 96% | 1.3, 1.7, 1.8 s; 100, 100, 99% | 1.5, 1.8, 2.1 s; 100, 100, 98% |
| cut from the catalog: both ways, deaf | 4 s | 2.1, 2.3 s; 100% | 1.9, 2.2 s; 100% | 2.1, 2.2 s; 99, 100% |
| cut from everyone; without power; paused | 4 s | 1.8, 2.7, 1.6 s; 100, 95, 100% | 1.7, 1.2, 2.0 s; 100% | 1.7, 1.1, 1.5 s; 100% |
| cut from all relays, and from nobody else | 4 s | not reached | **4.2 s**; 84% | 2.3 s; 93% |
| its clock stepped by 0.7 s | 4 s | 0.8 s; 100% | 2.1 s; 100% | 0.9 s; 100% |
| a quarter of the sites cut off, with their relays | 3.5 s | 3.46 s | 1.3 s | 1.3 s |
| 1,000 servers unheard | 3.5 s | 1.9 s | 1.5 s | 1.6 s |
| the regions cut apart | 3.5 s | 2.4 s | 2.1 s | 2.0 s |
| its independent queries | 99.5% | 99.6% | **99.3%** | 99.6% |
| those three cuts were flagged in | 3.6 s | 0.6, 0.8, 2.0 s | 2.1, 0.5, 1.7 s | 2.0, 0.5, 1.6 s |
| each catalog member cut off in turn | | 0.7, 2.1, 2.3 s; 100, 99, 100% | 0.2, 2.4, 2.0 s; 100, 94, 100% | 0.3, 2.3, 1.1 s; 100, 96, 100% |
| two without power in turn; one paused | | 1.8, 2.2, 0.7 s; 100, 95, 100% | 1.5, 2.1, 0.3 s; 100% | 2.4, 2.0, 2.5 s; 100, 100, 99% |
| one replaced with an empty disk; then another cut off | | 1.1 s; 100%; not reached | 0.6, 2.3 s; 100% | 2.1, 1.9 s; 99, 100% |
| a machine of relays without power; paused | | 1.3, 2.0 s; 100, 91% | 2.7, 3.4 s; 88, 94% | 2.8, 3.4 s; 88, 88% |
| 2,000 servers' clocks stepped by 0.7 s, and back | 99% | 1.2 s; 100% | 1.0 s; 100% | 2.6 s; **95%** |
| away from faults | 99.5% | 99.75% | 100.00% | 100.00% |

The seventh meets every limit of time. The limits on shares are the one-machine targets, which we chose to apply here too. Its stepped clocks miss
theirs. One step fell about 0.1 s before a beat, which is too late for an agent's look at its clock, and is the likely cause. With one coordinator deaf,
or cut from the catalog, the *other* queries were 98.5 and 99.3% bounded: some of their clients were its own, and had to move 80 ms away.
The fifth's calm share includes a cut that began 2 s before its end.

## 220 machines

One region, an MTU of 60,000, and 5,000 queries. 200 three-core machines each played a shard of the servers and a process of
relays, for the servers of *other* machines. There were 3 catalog members, 16 four-core machines for coordinators, and one for
the clients. Kestrel ran for 120 s, with the storm's surge, crash and two cuts. The large fleets are the built-in generator's, for
96 s of which 64 are measured, and the coordinator with most sources was killed at 76 s for 8 s. Each column was run once,
in the order Kestrel, a million, half a million, a million in larger zones.

| | target | Kestrel | 500,000 | 1,000,000 | 1,000,000, larger zones |
| --- | --- | --- | --- | --- | --- |
| commit | | e47f986 | d276c20 | 8b87a6b | d276c20 |
| coordinators; `--spread` | | 4; 50 ms | 16; 150 ms | 16; 200 ms | 16; 200 ms |
| `--zone-size`; zones | | 100; 272 | 100; 2,137 | 100; 4,252 | 1,000; 863 |
| offences | 0 | 0 | 0 | 0 | 0 |
| coordinator messages | under 2% | 0.38% | 0.61% | 0.77% | 0.36% |
| counting each report | under 10% | 2.20% | 2.01% | 3.53% | 1.34% |
| bounded away from faults | 99% | 100.00% | 99.98% | **36.09%** | **98.99%** |
| sources send | | 11.3% | 11.3% | 11.2% | 11.0% |
| age, p50 and p99 | | 0.11, 0.19 s | 0.23, 0.30 s | 0.42, 2.23 s | 0.31, 0.46 s |
| coordinator killed: recovered; dependent bounded | 4 s | 0.5 s; 99.97% | 1.7 s; 99.91% | **5.1 s**; 73.5% | 1.2 s; 99.97% |
| CPU, median machine and busiest coordinator | | 11%, 19% | 20%, 31% | 35%, 70% | 23%, 32% |
| memory, median machine and fullest | | 66%, 87% | 81%, 94% | 75%, 80% | 80%, 87% |

Kestrel's surge stayed 100.00% bounded. Its cuts were flagged in 0.5 and 1.7 s, and recovered in 1.5 and 0.9 s.

CPU and memory were read from outside the machines, once in each run, as shares of their own. Memory says little: heaps were fixed
and touched in advance (twice 3 GB on the small machines, 2 or 8 GB for a coordinator), and page cache counts. At a million,
a coordinator's heap held at most 862 MB after a young collection.

For lack of time the first million was judged only by the referee, and the second only by `leeway bench judge`. In the first, 14
machines still had e47f986, and we took stack dumps of the coordinators before the start.

**What limited it** then was the coordinators' one thread, and the number of zones more than that of sources.

- *The first million collapsed* when the 5,000 queries were put, a minute before the start, and evictions went on for over two minutes.
  At the worst, 12 of 16 coordinators were out and three held 300,000 sources each. Every coordinator's thread was 68 to 88% busy, evicted
  or not, and most stack samples were in counting the members of missing zones, for each query. So missing zones made coordinators late,
  lateness evicted them, and evictions made zones miss. 03be191 makes that count cheap, but **came too late to be run at this size**.
- *Larger zones* were our way round it, and are another deployment, not a mended run. That one missed by one beat, at which a third of the
  queries were widened. At the others at most 0.3% were. That beat came 0.2 s after our script asked all 16 coordinators for their status,
  to pick the victim. We suspect that, and did not confirm it.
- Putting the queries, or enrolling, also brought 27 evictions at 500,000 and 14 in the larger zones. Both had settled 20 s before the start.

## The present version: 160 small machines, and a million sources on 68

The largest runs that we could still afford. Each was run once, in one region, and judged by both judges.

- **Kestrel** had the same workload and failures as on 220 machines. 76 one-core machines played the servers, and 76 others the relays. The four
  coordinators had two cores each.
- **The million** had the workload, zones, spread and killed coordinator of the run that collapsed, and 16 four-core coordinators. To save machines, 48 with
  six cores each played a shard of the servers *and their relays*, so reports crossed no network. The coordinators' work is the same either way.

| | target | Kestrel, three failures | 1,000,000 in 4,252 zones |
| --- | --- | --- | --- |
| commit | | 1d24298 | 1cde513 |
| offences | 0 | 0 | 0 |
| coordinator messages | under 2% | 0.37% | 0.47% |
| counting each report | under 10% | 2.20% | 2.10% |
| bounded away from faults | 99% | 99.98% | 99.10% |
| sources send | | 11.3% | 11.0% |
| age, p50 and p99 | | 0.12, 0.23 s | 0.42, 0.66 s |
| coordinator killed: recovered; dependent bounded | 4 s | 0.9 s; 99.99% | 0.9 s; 99.92% |
| CPU, median machine and busiest coordinator | | 17%, 33% | 35%, 55% |
| memory, median machine and fullest | | 48%, 51% | 60%, 92% |

Kestrel's surge stayed 99.99% bounded. Its cuts were flagged in 0.7 and 1.9 s, and recovered in 1.8 and 1.1 s.

**The million [no longer collapses](busy-not-dead.md), but only just meets its target.** At one beat a fifth of the queries stayed widened, and at several
others some hundreds were bounded only after the deadline. It also settled slowly: coordinators often fell behind with the catalog while the fleet enrolled
and the queries were put, one was evicted, and answers were poor for the first 30 s of values, which the warm-up of 32 s just covers.

**What limits it** is still each coordinator's one thread. Answers come about 0.2 s after the last report, which leaves little before the deadline, and the
collector paused for up to 0.45 s with 1.9 GB in use. More coordinators would help only in part, since [each answers every query](cost-of-a-beat.md).

## 1,000 machines

Earlier, on b84da8d, once, and not repeated since. 490 one-core machines of servers and 490 of relays, and the rest as above.
There was no `--spread` yet. The two large fleets ran without faults, for 75 s of which 50 are measured.

| | target | Kestrel, three failures | 500,000 | 1,000,000 |
| --- | --- | --- | --- | --- |
| coordinators | | 4 | 16 | 16 |
| offences | 0 | 0 | 0 | 0 |
| coordinator messages | under 2% | 0.36% | 0.61% | 0.67% |
| counting each report | under 10% | 2.19% | 1.99% | 2.20% |
| bounded away from faults | 99% | **89.95%** | **98.77%** | **72.15%** |
| age, p50 and p99 | | 0.11, 0.19 s | 0.20, 0.31 s | 0.44, 0.68 s |
| CPU, median machine and busiest coordinator | | 4%, 21% | 10%, 22% | 20%, 44% |
| memory, median machine and fullest | | 52%, 72% | 59%, 83% | 57%, 76% |

**Kestrel's miss.** From 22 s to 57 s up to 941 sources were missing: their relays' connections to one coordinator got no
reply, and the network reported links missing there. That took in the whole surge. Such a zone is now
[adopted](eviction.md#a-zone-that-cannot-reach-its-owner). Two later beats were partly widened, and we do not know why. We also
started the roles late, so the replay was 8.6 s behind during the warm-up, and `leeway bench judge` fails the run for that.

**The large fleets' misses** came from the burst at each beat. At a million, 0.1 to 0.5% of the sources were too late for their
lease at every beat, on different machines, and one missing member widens a query. That is why reports can now be spread.

## What else the first runs found

- **An unhealthy coordinator let its relays go a second before it was evicted.** They were sent straight back, which between
  regions cost a beat, also after each slow election.
- **An agent loop behind with its timers never read its socket.** In a rehearsal with 62,500 agents on a thread, 3,665 of a
  million enrolled.
- **Relays gave up on handshakes after 0.7 s**, and so kept each other from finishing one: enrolment stuck at 689,000. They now wait longer each time, and a million enrol in 35 s.
- **Naming the missing, and finding a selector's members, did work for every zone.** Both were made cheaper, the first not enough.
- The bench put a zone's relays in any region, had no way to make a workload's keys, and judged far too slowly with a wide slack.

## Not mended

- **The present version has not run on 1,000 machines,** and the version that did missed its bounded share.
- A million sources have no margin, and a change of the roster at that size was tried only with stand-ins for the relays.
- A meter that loses power loses its part of the record, so the runs on 36 machines give no figures for traffic.
