# Where the traffic of a global fleet goes

## The problem

A real full-size `planet` run at 885f95ae (seed 201, a quiet machine) missed three targets: coordinator reports were 3.94% of streaming
against 3.5, messages 1.07% against 1, and the median age 0.362 s against 0.35. A replay had 3.2%, 0.8% and 0.21 s.

## The breakdown

We logged every frame and datagram that reached a coordinator in a real run with 60,000 sources. The machine was overloaded, so the
figures show what real processes do when they are late, and not their usual amounts. These are 14 s without faults, and
3,000 a second is 1% of streaming.

| | messages a second | reports in them |
| --- | --- | --- |
| from coordinators: data, mostly partials | 1,274 | |
| parity | 305 | |
| acknowledgements | 292 | |
| frames sent again on the stream, of 5 kB each | 10 frames | |
| from relays: data in datagrams | 610 | 4,110 |
| parity | 372 | 1,597 |
| frames on the stream, from near zones | 545 frames | 5,002 |
| frames sent again on the stream | 12 frames | 153 |

- **A small frame between coordinators cost three messages**: itself, a parity packet and an acknowledgement.
- **Each coordinator sent about 19 partials a beat.** Most were amendments, and many were no larger than their list of zones.
  Each began by looking at every value of every zone for outliers.
- **An overdue acknowledgement tripled a frame.** It was sent again on the stream and in datagrams. The margin was 30 ms, and a coordinator
  takes 25 to 45 ms to make a partial. A replay has none of this, since its coordinators take no time.
- **A move cost two reports for each source**: its first sample, and its filter rules.

## What we changed

1. A block that is lost less than once in 250 times has no parity. An overdue frame goes once, on the stream, after a margin of 60 ms.
2. An amendment that changes nothing is not sent, and only zones with a new digest are searched for outliers.
3. A relay no longer sends filter rules to a new owner. Agents keep theirs until the first plan replaces them.

Replays of seed 1, one run each, with no offence:

| | messages | reports | copies and parity | rules | updates | groups | age p50, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `planet`, 6,000 sources, before | 1.29 | 2.41 | 0.20 | 0.26 | 0.30 | 0.32 | 0.214, 0.53 s |
| with 1 and 2 | 1.03 | 2.07 | 0.14 | 0.26 | 0.30 | 0.32 | 0.214, 0.49 s |
| with all three | 1.00 | 1.76 | 0.12 | 0 | 0.30 | 0.32 | 0.215, 0.53 s |
| `planet`, 60,000 sources, before | 0.80 | 3.20 | 0.40 | 0.24 | 0.86 | 0.87 | 0.215, 0.55 s |
| with all three | 0.69 | 2.74 | 0.28 | 0 | 0.87 | 0.88 | 0.215, 0.66 s |
| `storm`, 6,000 sources, before | 0.59 | 1.44 | 0 | 0.22 | 0.27 | 0.33 | 0.050, 0.12 s |
| with all three | 0.58 | 1.19 | 0 | 0 | 0.26 | 0.33 | 0.050, 0.12 s |

    ./leeway replay --workload planet-60k --clock-error 1ms

`kestrel` with 6,000 sources is unchanged. At full size the calm bounded share stayed at 99.99%, and recoveries moved by at most 0.22 s.
The 99th percentile of age rose there. We did not find out why; an earlier commit also had 0.65 s.

A real full-size run at 4fb888bd (seed 1) had 0.87% messages and 3.37% reports, and broke no promise. Other work kept the machine's load
near twice its cores. It was 98.9% bounded away from faults, with ages of 0.383 and 0.862 s, and sources sent 12.00%.

## What did not work

- **Less parity for every small block**, by an accepted failure of 0.4% divided by its shards. It left a path with 3% loss one parity
  packet short of what `LinkEndpointTest` requires. Blocks that get parity now get as much as before.
- **Keeping the last session's choice of filters**, so that a new owner's first plan does not send the zone a second time. The replays were
  identical, since only quantiles, counts and rankings use agents' filters and these workloads have none. It was left out.

## What is left

- **We have not shown a gain in age.** The second change takes work off the path of every partial, but a replay does not charge for work,
  and we had no quiet real run. The rest is distance: [a confirmation](far-catalog.md) takes 80 to 220 ms, and a client in apac-south is 60 ms away.
- A fleet with many quantiles may pay a further report for each source at a move, when the new rules change its filters. It was not measured.
- Partials are the largest share of messages. A term is summarised again for each batch of zones that it touches.
