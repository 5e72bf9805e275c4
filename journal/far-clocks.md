# Answers from sites that know the time only by round trips

## The problem

A site with no declared clock knows the time to within its round trip to the nearest coordinator. Its sources report all that
they held during that interval. If a value jumps then, the answer is too wide, and no probe can narrow it.

We modelled this on the workloads' values before building anything. "Four distances" is `kestrel` with 12,000 sources, whose sites
are 20, 90, 180 and 300 ms from every coordinator (seeds 3, 5 and 6). Costs are in percent of streaming.

    testing/tools/clock-model.py WORKLOAD [--round-trips 20,90,180,300]

| | bounded at the beat | with every miss tried again 450 ms later | cost of those polls |
| --- | --- | --- | --- |
| `planet`, 60,000 sources, with its surge | 99.68% | 99.99% | 0.75 |
| four distances | 99.01 to 99.29% | 99.93 to 99.95% | 1.8 to 2.0 |

About 85% of the misses are a `max` in which a spike begins or ends. Beats take 11.1 of the 12 that sources may send, so only a
third of the misses' members can be polled in the second row.

## The interval cannot be narrowed much

We expected jitter and drift to add a lot. They do not, because relays and agents already intersect all their samples, and a relay
takes samples from every link that it holds. These are the mean widths at the agents in a replay with 10 ms of jitter:

| round trip | 20 ms | 90 | 180 | 300 | bounded | all messages |
| --- | --- | --- | --- | --- | --- | --- |
| an agent asks again after 8 ms of drift (kept) | 29.0 | 97.9 | 186.5 | 306.1 | 99.22% | 16.3 |
| after 2 ms | 26.1 | 95.7 | 185.9 | 305.9 | 99.22% | 18.1 |

Nor can a source report sooner. For all it knows, the whole round trip was spent on the way up, and then the beat has not come yet.
So a site's digest arrives one round trip after the beat. Only an assumption removes that: symmetric paths, or a good clock.

## A second instant

The owner of a zone sees when readings that it already has keep a term too wide (`ProbePlanner.isBeyondProbes`). It does not wait for
the probes to fail. It asks all coordinators for the query at 425 ms after the beat, by the same path as a fresh read. They hold the
widened answer back until the beat's deadline, so clients keep a bounded answer throughout.

- **One fixed instant**, so that queries share the polls. One spike usually spoils its rack's, its site's and its pool's queries
  together. It is more than the longest round trip after the beat, so the same jump cannot spoil both instants.
- **One budget for the cluster**, of 6% of the fleet a beat ([now 4%](one-budget.md)). Every coordinator charges its copy for every retry. Equal shares would go
  unused at coordinators that own no distant zone.
- **Cheap retries first.** In a variant of the model, at this budget, serving any retry that could be paid for gave 99.43, 99.63 and
  99.75%. Limiting each to 5% of the savings for each query helped gave 99.55, 99.67 and 99.78%, and 10% did about as well. We took 7%.
- **A query that stays too wide** is tried at one beat in four.

By the referee, on `leeway replay --clock-error 1ms`, with the four distances in a `network.json`:

| seed | bounded before | after | fleet-wide queries, before and after | source messages before | after |
| --- | --- | --- | --- | --- | --- |
| 3 | 99.22% | 99.67% | 100% (1 query) | 11.27 | 11.97 |
| 5 | 99.14% | 99.68% | 99.4% (5) | 11.18 | 11.92 |
| 6 | 99.33% | 99.76% | 97.9% (3) | 11.18 | 11.85 |

A replay of `planet` with 60,000 sources had 99.99% bounded away from faults, and source messages of 11.66.

**Fleet-wide queries gain nothing there.** A `max` over the whole fleet misses about one beat in fifteen, and retrying it alone would
take the whole budget. It is retried only when the budget is otherwise unused.

**With relays and peers all 340 ms apart**, a retry is answered just after the deadline, so clients briefly see the widened answer.

**A wrong turn.** At first a retry could give a widened answer. A few named healthy sources as silent, probably because a second poll
for one instant was judged by the complete digest of the first. A retry now gives a bounded answer or none. Fresh reads use the same path.

## Not built: an earlier instant in every report

A report could carry readings for 425 ms *before* the beat too. The relay could then answer a retry from memory, with no message from
any source, which should give the model's 99.9% for fleet-wide queries as well. But every report would grow, and such an answer would
need a new rule of expiry, since it would otherwise expire with the previous beat. That is the next step if 99.7% is not enough.

## A measured error

*Relays and agents [now use it by default](covers-and-clocks.md#chrony-without-being-told).*

With `clock_error = "chrony"` a host reads its error from chronyd. One such relay narrows the interval for its whole site. The
protocol is one datagram each way, so the agent library needs no dependency. We tested the decoding on replies captured from
chronyd 4.3, and have not run a cluster on it.

We did not read the kernel's `maxerror`. Java 17 needs native code for that, and the figure is only as good as the daemon that sets
it. It is not the default either: a host that fell back on a promise whenever chronyd was down would not be failing safe.

## Beside missing members

Only an answer with all its members was retried, and in a living fleet most wide queries lack a few. The rule is now about answers that may be acted on, whether or not they are bounded.
In one replay of `--series --living --sources 3000 --queries 5000 --seconds 80 --seed 312`, 99.77% were usable against 99.74%, and reports were 16.5 against 16.1. Other changes came between the two runs.
The gain is small, probably because the budget is a share of the fleet, and so small a fleet with so many queries had already spent it.
