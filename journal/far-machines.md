# Long links between separate machines

At `fa388a0`, 22 separate machines showed that long links, lost packets and failover far away all cost answers. The
[transport](lost-packets.md), [deadline](answer-deadline.md), [placement](placement-by-distance.md) and [retries](far-clocks.md)
that followed were developed on one machine. These runs repeat that measurement. Every run is listed, and misses are in bold.

## What ran

- **Machines.** Virtual, with two cores each, or four for a coordinator and for a lone process of clients. MTU 1,500, TCP with BBR, and
  no added jitter. Their traffic went through tunnels that used their own cores, and their processors can differ by a factor of two, so ages are rough.
- **Workload.** `kestrel` with 12,000 sources and 1,000 queries, with its sites dealt over the regions in equal runs. The first 40 s are warm-up.
  Each region had two machines of relays and two of servers. The earlier runs' seed and scripts were not kept, so their queries were not these.
- **Settings.** Security was on. Relays and agents declared no clock error, and all else was at its default. At `aed561dd` that includes estimates.
- **Clocks** were slewed to one machine's. Coordinators declared the default 1 ms. Their measured offsets were at most 0.6 ms at p99 in
  every run. The largest readings, in two runs, were 1.1 and 1.4 ms. Readings took round trips of up to 6 ms, so we cannot tell whether those were real.
- **Judges.** The referee and `leeway bench judge`, with a slack of 2 ms. Beacons every 50 ms told when each fault began and ended.

The commands are in [../docs/internals/bench.md](../docs/internals/bench.md#on-several-machines). No run had an unacknowledged write, and only one had an offence.

## Four distances

23 machines, seed 151, 120 s measured. The regions are 20, 90, 180 and 300 ms from all three coordinators, the catalog and the clients.
The loss is each way, on the two far links. The targets are 99.5% bounded, and 99% for fleet-wide queries.

| loss | commit | bounded | fleet-wide (number) | age p50, p99 | sources send | at `fa388a0` |
| --- | --- | --- | --- | --- | --- | --- |
| none | `6fa27c35` | 99.78% | 100% (2) | 0.26, 0.42 s | 11.66% | 98.9%, 99.2% |
| 0.1% | `6fa27c35` | 99.75% | 100% (2) | 0.26, 0.43 s | 11.84% | 95.5%, 88.5% |
| 1% | `885f95ae` | 99.76% | 100% (2) | 0.37, 0.40 s | 11.66% | 66.3%, 16.6% |
| 1% | `6fa27c35` | 99.82% | 100% (2) | 0.27, 0.43 s | 11.67% | |
| 1% | `87c0f70b` | 99.73% | 99.53% (19) | 0.29, 0.39 s | 11.89% | |
| 1% | `587b29ea` | 99.82% | 99.57% (19) | 0.33, 0.45 s | 11.81% | |
| 1% | `aed561dd` | 99.76% | 99.30% (19) | 0.33, 0.46 s | 11.93% | |

Loss no longer shows in the bounded share. This seed's two fleet-wide queries are both sums, which is too easy a test. So the last three runs
add a fleet-wide query for each of the generator's 17 shapes and bounds.

**A wide `max` over a metric with spikes misses.** Taken alone, the three fleet-wide `max(error_rate)` were bounded **93.8 to 100%** of the
time, and the worst over one region **86 to 93%**. One fleet-wide `max(egress_mbps)` had **98%** in one run, and every other fleet-wide query 99% or more.
A quarter of the generator's queries are `max(error_rate)`, so a seed with few fleet-wide queries can miss the target.
In the first run with power failures, 94% of all unbounded answers were for it. That fits the known cause: a spike begins or ends while a far source
is unsure whether the beat has come, and [a retry of so many sources](far-clocks.md#a-second-instant) is beyond the budget. We did not raise
the budget, since sources already send nearly the 12% that they may. The remedy that exists is `clock_error = "chrony"` on far relays, which we did not run.

## A coordinator loses power

The same layout with no loss, for 180 s. Two coordinators in turn were cut off and then lost power, so that nothing reset their connections.
Each was started again 21 s later. The target is 4 s; `fa388a0` took 28.6 and 30 s, and rebalancing cost it 12.5 s more.

| commit | recovered | dependent queries bounded | bounded, whole run | lowest share bounded while zones moved back |
| --- | --- | --- | --- | --- |
| `885f95ae` | 1.4, 3.3 s | 99.7, 99.6% | 99.68% | 99% or more |
| `6fa27c35` | 1.8, 3.7 s | 99.9, 98.8% | 99.68% | 98% |
| `aed561dd` | 1.5, 2.4 s | 98.7, 99.5% | 99.66% | 99% or more |

There was no relapse. Runs with no fault also have single beats at 97 to 99%, from the spikes above. A returning coordinator had its share
back in 10 to 16 s, three zones a beat.

An eviction takes about 0.9 s. So a failure within about 0.2 s of a beat widens that beat, until the new owners have polled for it. That happened in
the last three failures, for about a second or less, with as few as 40 to 56% of all queries bounded. In the last run those late answers put the age at 1.14 s at p99,
and sources sent **12.07%**, against the 12% that `planet` allows.

The 3.7 s is near the limit, and is one of those three. At the next beat 7 `max(error_rate)` queries were too wide. That is just over
the 1% of the 693 dependent ones that the referee allows, so it counted one more beat.

## A region is cut off

21 machines, seed 152, 240 s measured. Three regions are 80, 150 and 220 ms apart. Each has a coordinator, a catalog member, a third of the
sources and a third of the clients. Each was cut off for 20 s in turn, and the third held the catalog's leader. The target is 4 s from the heal.

| commit | offences | flagged | recovered | independent queries, at clients outside | bounded away from faults |
| --- | --- | --- | --- | --- | --- |
| `885f95ae` | **753** | 2.3, 1.1, 1.2 s | 1.9, 2.2, 2.2 s | not measured | 100.00% |
| `6fa27c35` | 0 | 1.2, 1.4, 1.6 s | 2.3, 2.6, 2.7 s | 100, 100, 96.4% | 100.00% |
| `587b29ea` | 0 | 2.4, 1.0, 1.0 s | 1.9, 2.2, 2.3 s | 100, 100, 92.9% | 100.00% |
| `aed561dd` | 0 | 1.0, at most 1.4, 1.2 s | 2.3, 2.2, 2.3 s | 100, 100, 95.7% | 99.92% |

In the last run the second cut took 1.4 s to reach every machine, and that time counts as calm.

Ownership settled in every run, with no relapse. Each zone changed owner twice, away and back, where one had changed 18 times. All were back within
about 20 s of the heal. Clients inside the cut region have no bounded answer while it lasts, so over all clients the independent queries were 72 to 77% bounded.

### The offence

All 753 were `lease_assumed`, in answers to clients inside the cut region. For two or three beats their coordinator had lost the catalog but still heard
its own zones, and gave a `reported` interval that included them. The interval was true, but every other coordinator named those sources as missing.

| option | outcome |
| --- | --- |
| Put no clients in the cut region, as `planet` does | It hides the case, and changes the test. |
| Give no interval after hearing from neither the catalog nor a peer since the instant (`6fa27c35`) | No offence, but the last coordinator to survive is blind too. |
| The same, unless half of the fleet can reach it ([chosen](missing-members.md#the-last-coordinator), `ca0e307c`) | No offence in the last two runs. |

`FarRegionsTest` has the case.

## Kestrel with weather and three failures

60,000 sources and 5,000 queries for 120 s, seed 711: `weathered`'s absences, and `storm`'s surge, crash and two cuts. Five places had `planet`'s round trips, jitter and loss between them.
Three of its eight regions stood in another's place: eu-central in eu-west, apac-south in apac-east, and latam in mea. The four coordinators, the catalog and the clients were where `planet` has them.
Both runs were on the changes that became `79e69cc7`, and were judged by both judges with a slack of 2 ms. Clocks were 0.7 ms apart at p99, and single readings reached 1.3 ms.

| | target | 40 one-core machines of servers and relays | 49 four-core machines, with a profiler on the coordinators |
| --- | --- | --- | --- |
| offences | 0 | 0 | 0 |
| usable | 99% | **91.24%** | 99.49% |
| counting each report | under 4% | **6.65%** | 3.28% |
| missing without cause (the referee's) | | 87% | 0 |
| sources send | | 11.71% | 12.03% |
| age, p50 and p99 | | 0.43, 1.21 s | 0.30, 0.66 s |
| the two cuts were flagged in | | 2.2, 1.5 s | 1.0, 2.4 s |

**The first run's miss** was nearly all in the two regions whose 4,000 or 5,000 servers were played by one core, which also ran its tunnel. Thousands of them were missing at every beat.
The second is another deployment, and not a mended run.

**The judges give no time to recover** here, since they wait for 99% to be bounded, and a quarter of the queries always lack a server. In the second run the beat 0.6 s after the crash had
as many bounded answers as its neighbours, at an age of 1.4 s at p99, which makes about 2 s. Before that, 401 answers had expired or been unavailable.

## Not run

The rows with no loss and with 0.1% were not repeated after `6fa27c35`. Nor did we combine loss with a fault, or use Cubic.
