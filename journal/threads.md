# A coordinator's threads

**A coordinator keeps one thread for all that is shared, and gets two kinds of help.** Workers apply digests, summarise terms and do parts of plans side by side, and
evaluators answer the queries of series from copies of their own. Nothing changes on the wire, in the catalog or in the API.

## The problem

At 60,000 servers of series the thread was busy for 1.06 s of each 1.8 s while it shed queries, and [the bench was 23% to 72% usable](sixty-thousand-with-shedding.md).
More cores did nothing. These are the shares of its samples at `0c237e072`, over 85 s of that run:

| work | share | can be divided by |
| --- | --- | --- |
| applying digests to sessions | 26% | zone |
| folding tallies, and summarising terms | 19% | term |
| answers, pages and feedback | 30% | query |
| plans | 8% | zone, but for the market that sums share |
| rosters, prices, homes and the log | 13% | nothing: each thread that needs them repeats them |

## The options

**Leaves and evaluators behind a front** was the plan. Every shard was to be a whole coordinator with its own replica, and the front was to keep the
sockets and the health. It was dropped for leaves after reading what one needs, and was not built:

- Each shard repeats about a tenth of a beat. With four leaves and three evaluators in each of four coordinators, that is about 1.5 cores, of the 3.5 that all may use.
- A process's leaves would have to be merged before their rows left it, which is one more hop before every answer.
- Relays' choice, moves of zones, profiles, last reports, surveys and estimates all ask which zones a coordinator owns. Each would need a second meaning of that.

**Fork-join for everything** repeats nothing. But answering writes to dozens of caches, in rosters, key tables and terms, and a race there is a wrong answer
that no seed can find.

**So each kind of work got the way that suits it.** A zone's session shares nothing with another's, so fork-join is safe there. Answers need everything, so they get copies.
An evaluator is what the cluster already had: a coordinator that owns no zone, merges partials, and sends feedback to those that do.

**The front is the coordinator's own thread.** A further thread for heartbeats would have let `Progress` go. But no coordinator was evicted in the runs above, and
heartbeats from a thread that does no work need a watchdog to say what `BusyHeartbeats` says by itself. The HTTP loop took 0.05 cores, and already encoded each
answer once, so it stays one loop.

## What the workers do

| work | one task | what makes it safe |
| --- | --- | --- |
| digests (`DigestBatch`) | the next digest of one link | A session is one zone's. A link's other frames are handled between its digests, in order. |
| summaries (`Lanes`) | every so many blocks of 32 terms | Each lane has its own rows, and the table of keys is frozen. A term that needs a new key is left to the coordinator's thread. |
| stakes of sums, recharges, and a plan's changes (`ZonePlans.forEach`) | some zones | Only the zone's own subjects are written. The market and the sending stay on the coordinator's thread. |

A helper is woken only for about a millisecond of work, so a small fleet has none. Digests are shared only when several have come since the last poll.
That is when the thread is behind, and it is then that help matters.

## What an evaluator needs

- **Order.** All answers pass through the coordinator's `LatestAnswers`. It drops one whose query has since changed, been shed or resumed, or left that evaluator. So a query can change threads at any time.
- **Confirmation.** An evaluator asks for none. The coordinator's own follows the log's entries through the same mailbox, so there is no further write to the catalog.
- **Lots by selector.** A term's width is measured against all its queries' bounds, so queries that can share a term must stay together. That also lets an evaluator open only its own queries.
- **The plans' listings.** Feedback on a ranking, a quantile or a histogram follows what the last plan watches, which a coordinator with no zone does not know. So it is told.
- **One share for each token.** Evaluators report what they measure, and the coordinator suspends as it did. Without that a token had a share on each thread.

## Finding races without threads

The simulation has one thread. `ThreadIsolationTest` therefore looks for what a race needs. It walks the objects that each thread can reach, and fails if one that
two can reach has a variable field, or changes. It also runs each task alone, and fails if that changes a static object, one that two zones' sessions reach, or a zone that another task has changed.
A lane may change only its own objects and a few that are listed.
It sees only the code that its scenario runs, and leaves out answers, which the API's thread has always read.

Its first version passed while proving nothing, twice: a callback led from each session to all the others, so every object seemed to be the task's own. The test of a planted write showed that both times.

## Wrong guesses

- **Idle evaluators were thought to be free.** In a replay of 12,000 living servers of gauges, four took 1 to 2 ms a beat each, beside the coordinator's 46. Each also held the roster.
  They now start from a snapshot when there are over 500 queries of series, so a cluster of gauges has none.
- **Evaluators proposed retries, as a home does.** Each had a budget of its own, so there were 2.5 times as many, and the agents sent 21.1% of streaming in place of 19.5%. The coordinator now proposes them alone, from the feedback.
- **Each change sent an evaluator all its queries' ids.** That was 3% of all the work in a living fleet, whose terms change at every beat.
- **A shed query's answer was taken as it came.** An evaluator whose orders were late shed an alert while the coordinator answered lesser queries, which `ShedInOrder` caught.
- **Evaluators priced their queries, as the coordinator does.** That was a fifth of their samples, for a result that only the coordinator's copy acts on.

## Measured

Each figure is from one run.

| | without | with |
| --- | --- | --- |
| replay of 8,000 servers and 5,000 queries of series: the coordinator's thread, ms a beat | about 420 | about 230, and 60 to 110 on each of four evaluators |
| the same, usable | 99.58% | 99.70% |
| the same, bytes a second to coordinators | 3.15 million | 3.15 million |

That was the first version of evaluators, with no workers. It took about 30% more processor time in all.

At 60,000 servers, on 17 machines with eight cores for each coordinator, `fe423095f` had evaluators, and workers only for a link's first digest. It was 68% usable.
A coordinator's own thread was busy for 958 ms a beat on average and 1,201 ms at most, an evaluator for 220 ms, and a worker for 7 ms. Summaries, later digests and
parts of plans were given to the workers after that run. They were about a quarter of the samples of one coordinator's thread in it.

## What is left on one thread

[Later work](the-coordinators-own-thread.md) shared some of this, and found why the workers had been idle.

- **Folding** (`TermParts.fold`), since a zone adds to the running totals of all its terms.
- **Following the roster:** prices, groups, homes and `ZonePlans.catchUp`. They fill caches in the roster as they go.
- **The market, the order of shedding, and encoding a partial for each peer.**
- **The answers of gauges.** So a million servers of gauges gain only from the workers.

What is left was over half of the thread in that run, so eight cores cannot yet carry five times what one does, and that was not measured. Nor was the gain from twice the coordinators.

**Adopting many zones at once is the longest piece.** Just after that run had ended, relays passed on no reports, links between coordinators were broken for their backlog, and
the coordinators evicted each other. Over half of one's time in its polls then went on `ZonePlans.adopt`. What first filled the links was not traced.
During the run itself no zone was adopted, and one coordinator was evicted once.
