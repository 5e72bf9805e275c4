# How long a beat waits

## The problem

A beat was given up at a fixed 550 ms, although the previous answers are current until 1.2 s after it. [An extension](deadline-extension.md)
applied only when the cluster itself was late. A digest from a zone 300 ms away arrives 300 ms after the beat, not 150: its relay learns
the time over the same link, and so is 150 ms late in being sure of the beat. One probe or one lost packet then missed the deadline.
With zones already placed near their owners, a real `planet` run was bounded 95.8% of its calm time, and most of the rest was this.

## The rule

A query keeps its previous answer while something on its way could make it bounded: a digest, a partial, a probe's reply, or the
catalog's confirmation. With *r* the longest round trip to a coordinator's relays, and *p* to its peers:

| | after the beat | short links | 340 ms everywhere |
| --- | --- | --- | --- |
| evidence is **due**, and a query that has lost a source or zone is widened | 550 ms + *r* + *p*/2, or the deadline | 550 ms | 930 ms |
| a zone's owner tells its peers that it is **dark** | 550 ms + twice that zone's round trip | 550 ms | after the deadline |
| the **deadline** for all other queries | 1.2 s − 100 ms − max(*r*, *p*)/2 | 1,100 ms | 930 ms |

Planning and moves begin when evidence is due and nothing is awaited. The extension, and its test for a late cluster, are gone.

The server cannot measure the path to a client, so it takes the farthest relay or peer in its place. A client that is farther away still
drops an answer when it expires. Allowing every client 400 ms would have taken 200 ms from failovers in a single region.

## Options

The rivals are in 9a657fe5, behind `-Dleeway.rival=NAME`. They were replayed just before group reports were added, so the traffic is that
of the older digests. "Far" has 12,000 sources at 20, 90, 180 and 300 ms from all coordinators, and 1% loss on the last two. "Planet" has 6,000.

| | far: bounded | age p50 | messages | reports | planet: reports | cut flagged |
| --- | --- | --- | --- | --- | --- | --- |
| as first built | 99.57% | 0.307 s | 0.85% | 5.18% | 3.91% | 2.58 s |
| `one-deadline`: no due time | 99.59% | 0.307 s | 0.86% | 5.18% | 4.01% | 2.62 s |
| `one-partial`: wait for all own zones | 99.55% | 0.308 s | 0.78% | 5.38% | 3.92% | 2.58 s |
| `no-batches`: publish as digests come | 99.57% | 0.201 s | 1.01% | 5.34% | 3.99% | 2.58 s |
| `three-passes`: never skip a pass of probes | 99.58% | 0.307 s | 0.81% | 3.02% | 2.84% | 2.58 s |

- **One deadline** is simpler and bounds as much. We kept the due time because, on short links, one deadline tells of a dark zone 550 ms later,
  and of a silent source too whenever other evidence is late. It also delays every plan. These runs do not show that: the planet's cut takes the catalog's leader.
- **Probes.** We expected that with time for one pass, that pass should ask for everything. It saved no answer and cost two points of reports,
  because the first pass nearly always succeeds. Now only the second pass is skipped.
- **Partials.** Our first batches reached to 1.5 times a zone's round trip, which put 180 ms with 300 ms and gained nothing over one partial.
  They now reach to 1.25 times. We did not take `no-batches`: it sends a fifth more messages, and each partial summarises its terms again,
  which a replay does not charge for.

## What long links and long leases showed

- A relay that was new to a source assumed that its silence began at the previous beat, at the earliest that could have been. With over 200 ms of
  uncertainty that always exceeded the lease, so each enrolment and takeover cost a beat. A hello now starts the lease.
- A relay kept polled instants for a whole lease. At 60 s they filled its limit, and `every` queries went unanswered.
- Probes waited for the catalog's confirmation (seeds 892, 948 and 1108) and for every peer's partial. `EarlyProbes` now probes what is sure
  to be too wide, which includes a ranking's leaders and a quantile that missing members move. At 340 ms everywhere, a term that is too wide only once it is merged is still widened for about 0.1 s.
- A grouped answer that could never be bounded waited for probes that could only decide its alert (seed 295).
- Roster notice went from 0.5 s to 1 s. Every replica must compute the same beat, so it cannot be measured.

The audit over lossy links found two answers that were cut short, and were corrected milliseconds later. Both have a test in `MissingMembersTest`.

- A query with a dark zone never waited for the catalog, so a coordinator far from the catalog's leader gave open ends and no `act_on`.
  One that already lacked members now waits for the confirmation until the deadline. We tried making a first loss wait too: it was flagged
  at 0.8 s and not 0.55 s, which `aSlowCatalogDoesNotDelayTheNewsOfASilentSource` forbids. So a first loss can still be told unconfirmed.
- A new query with a dead member counted as having just lost it, and a zone with no summary yet was counted as missing. A new query now waits.

## Results

At 58871631, with group reports and [retries at a second instant](far-clocks.md), one run each. No promise was broken.

| | bounded when calm | queries over all sites | age p50, p99 | sources send |
| --- | --- | --- | --- | --- |
| far, 12,000 sources, replayed | 99.60% | 99.46% | 0.19, 0.31 s | 11.8% |
| far, 4,000 sources, real packets on a busy machine | 99.93% | 99.93% | 0.19, 0.37 s | 11.6% |
| planet, 60,000 sources, replayed | 99.99% | | 0.21, 0.65 s | 11.7% |
| planet, 6,000 sources, 3% loss on the lossy links, replayed | 100.0% | | 0.21, 0.54 s | 11.3% |

In the full-size replay the cut was flagged after 2.58 s, and reports were 3.2%. A replay charges nothing for computing or for clients' links.

The two queries in "far" with no selector at all are maxima of a spiky metric, and were bounded only 96.4% of the time. Every member had
reported; we take the cause to be spikes within 300 ms of clock uncertainty. A replay of `storm` with 6,000 sources is flagged and recovers
within 0.02 s of its earlier figures.

    # With a planet workload of 12,000 sources in far/:
    rm far/faults.jsonl; cp testing/bench/far-sites.json far/network.json
    ./leeway replay --workload far --clock-error 1ms
    ./leeway bench --workload far
