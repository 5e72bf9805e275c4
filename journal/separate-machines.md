# On separate machines

Until these runs, everything had been on loopback. The machines were virtual, with 4 GiB a core. Their traffic went through
tunnels that used their own cores, and their processors differed by up to a factor of two, so speeds are rough. Security was
on. Every record below was judged by the outside referee and by `leeway bench judge`. The recipe is in
[../docs/bench.md](../docs/bench.md).

**Clocks** began up to 46 ms apart, and up to 25 ppm. We slewed them to the clients' machine and declared 1 ms. The
measured offsets were 0.16 ms or less at p99, and 0.37 ms at worst. The slack that round trips can prove was 81 ms between
regions and 5 to 17 ms otherwise. We judged with 2 ms, which is stricter.

## 36 machines in two regions

MTU 1,500, and 80 ms between the regions. 3 catalog members (2 and 1), 4 coordinators, 8 machines of relays and 20 of servers.
The `churn` workload with 20,000 sources, for 440 s, so puts and deletes never stopped. Each fault lasted about 6 s; beacons
between the machines told when it really began and ended. These are from the second run, on the change that became
da34be2, before it was rebased. The first had no offence either, and was 98.8% bounded away from the faults that its beacons saw.
Between the two we also gave the bench's own JVMs shorter pauses, and moved the last cut, which had fallen after the end.

**No offence**, every write acknowledged, and 99.99% bounded away from faults. Age was 0.22 s at the median. The limits are the
one-machine targets plus a second.

| fault | flagged (3.6 s) | recovered | limit | dependent bounded |
| --- | --- | --- | --- | --- |
| a coordinator cut from its peers: both ways, unheard, deaf | | 1.4, 1.3, 3.3 s | 4 s | 96, 100, 95% |
| cut from the catalog: both ways, deaf | | 2.9, 1.0 s | 4 s | 96, 99% |
| cut from everyone; without power; paused | | 1.4, 1.5, 1.8 s | 4 s | 99, 99, 100% |
| its clock stepped by 0.7 s | | 0.9 s | 4 s | 100% |
| a quarter of the sites cut off, with their relays | 1.6 s | 2.6 s | 3.5 s | |
| 1,000 servers unheard | 0.8 s | 2.9 s | 3.5 s | |
| the regions cut apart | 1.2 s | 3.2 s | 3.5 s | |
| each catalog member cut off in turn | | 2.5, 2.6, 3.0 s | | 86, 89, 96% |
| two without power in turn; one paused | | 2.0, 0.5, 0.8 s | | 100% |
| one destroyed and replaced with an empty disk; then another cut off | | 3.6, 0.5 s | | 99, 100% |
| a machine of relays without power; paused | | 1.4, 2.1 s | | 100, 91% |
| 2,000 servers' clocks stepped by 0.7 s, and back | | 4.8 s | | **78%: a miss** (99%) |

After a step an agent must ask the time before it reports. Probably a thousand on one core cannot all do so within the
lease's 200 ms; we did not confirm that. **Also a miss:** with the regions apart, independent queries were 91% bounded and not
99.5%. The coordinators said they had no quorum, probably while the catalog elected a leader.

## 1,000 machines

On b84da8d, once. 490 one-core machines of servers and 490 of relays, 3 catalog members, 16 four-core machines for coordinators,
and one for the clients. One region, and an MTU of 60,000. 5,000 queries in each run. The two large fleets are the built-in
generator's, without faults, for 75 s of which 50 are measured.

| | target | Kestrel, three failures | 500,000 | 1,000,000 |
| --- | --- | --- | --- | --- |
| coordinators | | 4 | 16 | 16 |
| offences | 0 | 0 | 0 | 0 |
| coordinator messages | under 2% | 0.36% | 0.61% | 0.67% |
| counting each report | under 10% | 2.19% | 1.99% | 2.20% |
| bounded away from faults | 99% | **89.95%: a miss** | **98.77%: a miss** | **72.15%: a miss** |
| sources send | | 11.0% | 10.9% | 13.1% |
| age, p50 and p99 | | 0.11, 0.19 s | 0.20, 0.31 s | 0.44, 0.68 s |
| CPU, median machine and busiest coordinator | | 4%, 21% | 10%, 22% | 20%, 44% |
| memory, median machine and fullest | | 52%, 72% | 59%, 83% | 57%, 76% |

CPU and memory were read from outside the machines, as shares of their own. Memory says little: heaps were fixed and touched
in advance (1 to 1.2 GB on the small machines, 2 or 8 GB for a coordinator), and page cache counts.

**Kestrel's miss.** The killed coordinator's queries recovered in 1.3 s and stayed 100% bounded. The cuts were flagged in 1.3
and 0.7 s, and recovered in 0.5 and 1.7 s. But from 22 s to 57 s up to 941 sources were missing: their relays' connections to
one coordinator got no reply, and the network reported links missing there. That took in the whole surge, whose figure (55%
bounded) therefore says nothing about surges. Two later beats were partly widened, and we do not know why. We also started the
roles late, so the replay was 8.6 s behind during the warm-up, and `leeway bench judge` fails the run for that.

**What limits it** is the burst at each beat, and not the mean. At a million, a core plays 2,040 agents and a pair of cores
relays for 4,080. At every beat 0.1 to 0.5% of the sources were too late for their lease, on different machines, and one missing
member widens a query. At 500,000 two beats of 28 were partly
widened, and the others were over 99% bounded. The coordinators come next at a million: their answers were 0.44 s old, against a verdict at 0.55 s.

## What it found

- **An unfit coordinator let its relays go a second before it was evicted.** They were sent straight back, which between
  regions cost a beat, also after each slow election. In the first run on 36 machines, one deaf to the catalog left its queries
  86% bounded; now 99%.
- **An agent loop behind with its timers never read its socket.** In a rehearsal with 62,500 agents on a thread, 3,665 of a
  million enrolled.
- **Relays gave up on handshakes after 0.7 s**, and so kept each other from finishing one: enrolment stuck at 689,000. They now
  grow patient, and a million enrol in 35 s. This changed failover code after the runs on 36 machines, which were not repeated.
- **Naming the missing, and finding a selector's members, did work for every zone.** Both are cheaper now.
- The bench put a zone's relays in any region, had no way to make a workload's keys, and judged far too slowly with a wide slack.

## Not mended


- **A coordinator that is busy for 0.7 s is evicted**, and the move makes the others busier. Putting 5,000 queries at once on a
  million sources did that to up to 5 of 16, for 23 s. In a rehearsal with 8 coordinators and overloaded relays, it kept recurring.
- A coordinator killed at 500,000 sources or more, and a change of the roster at that size, were not tried.
