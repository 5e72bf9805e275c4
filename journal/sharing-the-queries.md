# Sharing the queries among coordinators

## The problem

Every coordinator merged every term and answered every query (`ff7000a1`, and [the reasons](sharing-between-coordinators.md)).
So more coordinators cost more for the same work. With 16, `kestrel` sent 2.04% of streaming into them: 1.22 in partials, 0.40 in
heartbeats, 0.21 in spikes, and 0.21 from relays. The targets were 1%, and that with 240,000 sources and 50,000 queries the busiest
coordinator's processor time should fall 2.5 times from 4 coordinators to 16.

## Options

1. **Everyone answers everything,** as before. It is the simplest, and it is kept for up to five coordinators and for `--answer-all`.
2. **A home answers, and forwards its answers.** That adds a hop to every answer, up to 110 ms on `planet`, whose median age has
   10 ms to spare. A forwarded answer would also rest on another coordinator's confirmation of the catalog. Not built.
3. **A coordinator answers what its clients want, from partials that it subscribes to** (chosen). There is no hop, and the
   [argument](../docs/internals/soundness.md) is unchanged: a summary that was not sent leaves members uncounted.

## What option 3 needed

- **A home for each query,** because probes and plans need each term's result, and nobody may be watching. The home is the owner of
  one of the query's zones, picked by the term's key. We had meant to use rendezvous hashing. But this way a query over one zone, 42% of
  `kestrel`'s, needs nothing from any peer, and homes fail over with their zones. One home is enough, since a beat without feedback costs only a probe.
- **Feedback** from the home to those with members: the merged summary, and each pass of probes.
- **Catching up.** Peers keep their partials while a beat is current, so a first read takes one round trip.
- **Alerts are answered everywhere.** Otherwise a client that moved would see `unknown` for the whole of a `for`.
- **Heartbeats in turns.** From twelve coordinators on, a peer gets every third, and waits 0.4 s longer. The turns are staggered, so half of the
  peers miss a paused coordinator about 0.2 s later than before.
- **Several cores.** A large partial is summarised by up to six jobs, each over zones of its own, because a zone's evidence keeps
  caches. The coordinator's thread waits for them. With four coordinators `kestrel` is too small to be divided. Planning and answering still use one thread.

## Measured

Replays of 60 s of `kestrel`, seed 501, with 16 coordinators. All were 100% bounded, with the same median age. Traffic is in percent of streaming.

| | estimates | messages | partials | feedback | heartbeats | spikes and estimates | from relays | reports |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| everyone answers everything | off | 2.04 | 1.22 | | 0.40 | 0.21 | 0.21 | 3.40 |
| subscriptions (`712ab53b`) | off | 1.29 | 0.24 | 0.22 | 0.40 | 0.21 | 0.22 | 2.65 |
| and heartbeats in turns, and spikes by subscription (`2659ce75`) | off | 0.91 | 0.25 | 0.25 | 0.13 | 0.06 | 0.22 | 2.05 |
| the same | on | **1.29** | 0.25 | 0.26 | 0.13 | 0.32 | 0.33 | 2.56 |
| the same, but everyone answers everything | on | 2.18 | 1.22 | | 0.13 | 0.49 | 0.34 | 3.45 |

Other changes lowered the reports between the second row and the third. **With estimates, which are now the default, the target is missed.** Sending
them to peers less often would save about 0.15, and feedback on quiet sums at every third beat about 0.06. Both would make users' numbers
or plans older, and together they would still not reach 1%, so neither was built.

Real processes at `8b2b4d5c`, one run each, on 32 cores that ran nothing else:

| | coordinators | bounded | age p50, p99 | messages | their cores | the busiest |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel`, everyone answers everything | 16 | 100% | 0.21, 0.29 s | 2.19 | 3.43 | 0.23 |
| `kestrel` | 16 | 100% | 0.19, 0.24 s | **1.27** | 2.83 | 0.22 |
| 120,000 sources, 25,000 queries, no estimates | 4 | **95.8%** | 0.50, 1.60 s | 1.20 | 4.47 | 1.19 |
| the same | 16 | **70.1%** | 0.43, 1.98 s | 4.57 | 10.37 | **0.71** |

The last two were measured from 25 s to 75 s, but had not settled until about 45 s; with 16, queries were still being put at 35 s. From 50 s on, the status showed
every query bounded in both. So their fall of 1.7 times mixes starting with running, and the steady figure is not known.

**240,000 sources with 50,000 queries did not run on that machine.** With 4 coordinators, before the change below, nothing was bounded. With 16, after it,
the machine was full before any query had been put, with half or more of the fleet silent, and the run was stopped. Every coordinator
applies every enrolment and prices every query, and each process compiles its own code, so that part is multiplied by 16 on one machine.

Replays of `planet` with 6,000 sources and 8 coordinators, two in each of its four regions. With its usual four, the queries are not shared.

| | calm bounded | age p50, p99 | kills: recovered | cut: recovered, others bounded | messages |
| --- | --- | --- | --- | --- | --- |
| everyone answers everything | 100% | 0.21, 0.66 s | 0.5, 2.0 s | 0.4 s, 99.8% | 3.14 |
| shared | 100% | 0.21, 0.66 s | 0.5, 2.0 s | 1.6 s, 98.7% | 2.45 |
| shared, but far coordinators answer their own members' queries (chosen) | 100% | 0.21, 0.66 s | 0.5, 2.0 s | 1.6 s, 98.7% | 2.80 |

Sharing costs something around a cut. The likely reason is that a client which moves must wait for a beat if a peer cannot be asked for its last summaries.

## What failed

- **Feedback over long links.** In 2 of 900 simulated clusters, the hop from the home made a pass of probes miss the deadline. So where two
  passes with their hops do not fit, a coordinator also answers the queries that have members in its zones. `planet` shows no gain from it, only the cost.
- **A first read took the previous beat's answer,** which was still current and came first. It now waits for the last beat that has closed.
- **Being late kept a coordinator late.** In the run with 4, 60% of its thread went on listing the members of silent zones, for each term in each zone.
  They are now counted, and listed only on demand (`SilentZones`). Zones whose sources declare limits still take the slow way. That run has not been repeated.

## To repeat it

    python3 ../shared/workloads/make.py kestrel w --seconds 60 --seed 501
    ./leeway replay --workload w --coordinators 16          # and with --estimate-budget 0
    python3 ../shared/workloads/make.py kestrel k --seconds 70 --seed 523
    ./leeway bench --workload k --coordinators 16
    ./leeway bench --sources 120000 --queries 25000 --metrics 3 --seconds 75 --seed 522 \
        --coordinator-heap 2000 --estimate-budget 0 --coordinators 16
    ./leeway simulate --large --seeds 1000

For "everyone answers everything", raise `AnsweredQueries.LARGEST_SMALL_CLUSTER`.
