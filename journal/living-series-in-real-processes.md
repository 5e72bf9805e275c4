# The first runs of living series in real processes

All are `./leeway bench --series --living --queries 5000`, with 1,000 customers' alerts besides, on one machine of 32 cores. Other work took some of the cores, above all at the start.
The first two were made halfway through the work on the [flat data path](flat-data-path.md), to find the bottleneck, and are no measure of its result.

## 60,000 servers, seed 22001: it never got started

The load average was 117. After 190 s only half of the queries had been put, so the run was ended.

| role | cores | what it did |
| --- | --- | --- |
| fleet, in 16 processes | about 19 | Each compiled for itself, and a fifth went to the collector. |
| relays | about 7 | Half was digests. |
| coordinators | about 3 | They stood down 16 times for want of the catalog. A quarter of the samples were reading and applying digests. |
| clients | 2 | Nearly all was TLS handshakes, since late heartbeats made the watches reconnect. |

Puts were refused as "too many of this token's large requests", and retried. So overload fed itself, through clients this time. Reconnecting has been limited since, and the pacing of puts changed.

## 20,000 servers, seed 22002, with a warm-up of 100 s

There was no offence. 91% of the answers were usable, reports were 12%, and the age was 0.76 s at the median. The bench failed the run, since its players fell 0.5 s behind.

| role | cores | of those, collecting and compiling | allocated |
| --- | --- | --- | --- |
| coordinators | 5.7 | 2.1 | 970 MB/s |
| relays | 3.9 | 0.9 | 350 MB/s |
| fleet | 5.7 | 0.7 | 570 MB/s |

**A mistake.** A flight recording was attached to one process of each role as the measured part began. That seems to have thrown away their compiled code: 44% of the fleet's samples were interpreted, and 5,000 servers fell silent at that moment.
Start a recording with its process instead.

The profiles still named work that a living fleet repeats at every beat: measuring each grouped query in every roster (7% of a coordinator's thread), finding its share of the queries (8%), and rebuilding a relay's columns (16% of a relay).

## After the flat data path

| servers | seed | commit | outcome |
| --- | --- | --- | --- |
| 60,000 | 33001 | c6e6a47ce | It collapsed. An agent held 315 KB in 3,200 live objects, which filled both of the fleet's 25 GB ZGC heaps, and their collector took 10 cores. |
| 16,000, on 16 cores beside another bench | 33002 | c6e6a47ce | It was down for its first 35 s and recovered. 97.9% of the answers were usable, reports were 9.5%, and the median age was 0.63 s. Coordinators took 2.9 cores, relays 1.7 and the fleet 4.1, of which 1.7 were its collector. The bench failed it: 123 writes were not acknowledged, and there were 71 `members` offences. |
| 60,000, with G1 in the fleet | 33003 | 9d709bfd3 | It collapsed at its first step, and was ended after 120 s. The fleet took 12 cores, relays 12, coordinators 4 and clients 1.3. |

Of those 71 offences, 70 were the bench dating a late newcomer's readings before its start, which has been mended. One was an unready newcomer that was left out of an unusable `zone_silent` answer.
[The guarantees](../docs/guarantees.md) allow that, but the judge does not unless it knows of a fault.

### How the overload of seed 33003 fed itself

These come from its profiles and logs.

1. **The start is the costliest time.** While windows fill and queries are put, agents evaluate on nodes and not by programs, and take in an order for each new expression. The players fall behind, and inputs go stale.
2. **Late reports are asked for again.** A sample of eight at each of twenty retries is most of a zone. Agents spent as much on repeated reports as on first ones: 1.7 cores each.
3. **Digests cost more.** They took two thirds of the relays. A zone that lacks many members is tallied at the give-up time and again for each batch of late reports, and such tallies are outside their filters. Listing their keys rose from under 1% of a relay to 10%.
4. **The fleet's collector took 30% of the fleet,** mostly in scanning cards, and paused it for 40 ms in every 120. It promotes all that survives one collection, so a 25 GB heap filled in 160 s. Its concurrent mark had not ended after 37 s, and a full collection stopped 30,000 agents for 4.5 s.
5. **Clients reconnect.** Nearly half of their time was TLS handshakes.

Two guesses were wrong. Relays were swapped 88 times in one burst at the start and 4 times afterwards, so swapping did not sustain the overload. Amending and publishing took 15% of a coordinator at first and 5% later, against 19% for applying digests.

### A relay that does less

A relay now counts itself overloaded after three beats at which it handled most reports late. It then asks nobody again while many are overdue, sends no early digest, tallies a subject only once few of the zone are absent, and tallies nothing after the answers' deadline.
It still tells who has reported. One stall, or the loss of up to half of the reports, does not start this.

Both trials had 22,000 servers on 12 cores, seed 33004 and `--seconds 80 --warmup 80`, with other work on the other cores. Each was made once, and ended in its warm-up. The second build also had the main line's other changes since 9d709bfd3.
The cores are those of the 40 s that began about 10 s after the first step.

| | 9d709bfd3 | with the rules |
| --- | --- | --- |
| progress lines of the first 50 s at which a coordinator answered | 2 of 10 | 10 of 10 |
| relays; of which digests | 2.9 cores; 1.8 | 1.7 cores; 0.6 |
| agents' repeated reports | 0.30 cores | 0.16 cores |
| the fleet; of which G1 | 4.1 cores; 1.4 | 5.2 cores; 1.9 |
| times that a coordinator stood down | 48, until 50 s | 24, until 70 s |
| swaps of relays | 0 | 61 |
| recovered | not by 50 s | not by 70 s |

So the rules shed work, but are not enough: the fleet's warm-up took all that the relays gave up, and at 70 s every server was silent. They were not measured one by one, nor at 60,000, nor in a steady state.
The rise in swaps is not explained. A relay that opens a beat over 550 ms late sends no digest at all, and only a coordinator that is serving can swap it. The later first digest may also be a cause.
The trial is harder than 60,000 on 32 cores in one way, since the coordinators took the same 4 cores in both. The next things to make cheaper are agents whose windows are filling, and the fleet's collector.

**The rules are not in the product.** They are at 05da2e28, and were taken out again, since no trial recovered, the swaps are unexplained, and nothing shows that a healthy fleet never sets them off.

## It holds, and misses every figure

These runs have 60,000 servers, and all but the last a profiler. The first four had 24 cores, with other work on the other eight and some on theirs. Each was made once, and each build has many changes over the last, so the table credits none of them by itself.
The changes are those to [agents](agents-from-the-first-second.md) and [coordinators](busy-coordinators.md), and the two below.

| seed | coordinators | new in the build | usable; worst 10 s | age p50; p99 | reports | cores of coordinators; relays; fleet |
| --- | --- | --- | --- | --- | --- | --- |
| 44005 | 4 | agents run programs while windows fill | collapsed at the first step, and ended after 150 s | | | 4; 8; 9 |
| 44006 | 4 of 4 GB | slow zones; the fleet's young generation | 63.8%; 40.8% | 1.41; 2.40 s | 8.5% | 4.3; 5.0; 7.1 |
| 44007, with a warm-up of 130 s | 8 of 2 GB | | 44.4%; 2.4% | 1.36; 2.35 s | 10.9% | 7.1; 5.4; 7.9 |
| 44010 | 6 of 3 GB | cheaper new windows; no marking of the fleet's heap; patient partials; late lists | about 97%, by a fifth of the queries. It was not judged | | | 5.1; 4.1; 5.5 |
| 44011, at `a9161249`, on 32 idle cores | 4, by default | | 97.7%; 91.4% | 0.81; 1.50 s | 7.9% | 4.3; 4.5; 5.7 |
| 44012, at `0e34d954`, on 32 idle cores, with no profiler | 4, by default | late lists taken out again | 98.4%; 96.0% | 0.86; 1.36 s | 7.9% | 4.3; 4.5; 5.7 |
| needed | | | 99.9%; 98% | p99 0.8 s | 7% | 4 for both with the catalog; 4 |

Seed 44006 was the first to recover from its start, which took 85 s. Seed 44007 was 99.7% usable from 68 s to 118 s, until the fleet's collector began to mark. Then new queries made every agent fill new windows from its history, and it never caught up.

Seeds 44010 and 44011 had a rule that named the new servers of a zone whose digest came late. It was taken out again, since it let one instant have two memberships. Such a zone again makes the queries that may select those servers unavailable for a beat, so a late beat now costs more than it did there.

**What is lost is time.** In seed 44011, 1.7 of the 2.3 points were answers that expired before the next came, which happens at an age of 1.2 s. The reports of a beat are spread over 350 ms, and a coordinator's one thread then has some 0.5 s of work that cannot begin earlier.
The prototype in the design takes 0.13 central cores, so the product is 70 times above that floor. Its profile is flat, and most of it waits for memory.

**The bench passed seed 44012, and failed the three judged runs before it.** Its judge had been eased in between, for some of the offences below. In those three the players fell 0.9, 10 and 0.6 s behind, where it allows 0.5, and seed 44006 left six puts unacknowledged during its start. There were also 7, 1 and 3 offences of `members`.
Those that were printed are all answers not to be acted on, made before some peers' partials had come, which left out a server that had started under a second before and that only its relay had heard.
The guarantees allow that if its zone was unheard. In one case the answer names the zone's only other member as missing, and in another the zone's own answers came later. The rest cannot be told from 100 names.

### A slow zone is tallied once

The [earlier rules](#a-relay-that-does-less) made a relay shed work by its own lateness. The cost that matters is elsewhere: a tally without its late members is outside its filter, and is made and sent again for each batch of them, so the coordinator's work multiplies too.

A zone now counts as slow once over an eighth of its reports have come after the relay's time for giving up, at two beats in a row. Its subjects then wait for every member that is alive, and so are tallied once. Nobody is asked again while over an eighth are absent, and batches are 200 ms apart.
In `LateReportsTest`, a zone that arrives in three late batches is tallied once and not four times. One stall does not set it off, and one good beat ends it.
The cost is that a server which dies in a slow zone keeps its subjects from being tallied for a beat or two.

### A costly partial waits for stragglers

In seed 44007 a first partial took 60 to 120 ms, and a second for one late zone took 45 to 70, since a zone has a part in a third of all terms. Under load there were three to five such passes a beat, each followed by a pass of answers.
A first partial now waits for its last digests about twice as long as the last beat's took to make, and at most 130 ms more than before. Gauges' partials are too quick to be affected. It was not measured by itself.

### The judge

It took over 70 processor-minutes on a record of this size, since it walked each server's series again for every sum that has the server. It now works out each server's part once an instant. On a record of 7,000 servers that took 150 s in place of 287, with the same output to the byte.

## 240,000 servers of gauges

One run of `kestrel` at 240,000 servers, and so 20,000 queries, on four coordinators and 24 cores (seed 44008, a warm-up of 90 s) was **85.1%** bounded, with no offence, against the 99.5% that is needed.
It had only just caught up with its puts when the 36 measured seconds began, and its last three progress lines were over 99.8%. The central processes took 8.5 cores, and the fleet 9.4.
