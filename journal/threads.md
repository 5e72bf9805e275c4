# A coordinator's threads

**A coordinator keeps one thread for all that is shared, and gets two kinds of help.** Workers apply the digests of different zones side by side, and
evaluators answer the queries of series from copies of their own. Nothing changes on the wire, in the catalog or in the API.

## The problem

At 60,000 servers of series the thread was busy for 1.06 s of each 1.8 s while it shed queries, and [the bench was 23% to 72% usable](sixty-thousand-with-shedding.md).
More cores did nothing. These are the shares of its samples at `0c237e072`, over 85 s of that run:

| work | share | can be divided by |
| --- | --- | --- |
| applying digests to sessions | 26% | zone |
| folding tallies, and summarising terms | 19% | term |
| answers, pages and feedback | 30% | query |
| plans | 8% | nothing simple, since sums share a market |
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

## What an evaluator needs

- **Order.** All answers pass through the coordinator's `LatestAnswers`. It drops one whose query has since changed, been shed or resumed, or left that evaluator. So a query can change threads at any time.
- **Confirmation.** An evaluator asks for none. The coordinator's own follows the log's entries through the same mailbox, so there is no further write to the catalog.
- **Lots by selector.** A term's width is measured against all its queries' bounds, so queries that can share a term must stay together. That also lets an evaluator open only its own queries.
- **The plans' listings.** Feedback on a ranking, a quantile or a histogram follows what the last plan watches, which a coordinator with no zone does not know. So it is told.
- **One share for each token.** Evaluators report what they measure, and the coordinator suspends as it did. Without that a token had a share on each thread.

## Finding races without threads

The simulation has one thread. `ThreadIsolationTest` therefore looks for what a race needs. It walks the objects that each thread can reach, and fails if one that
two can reach has a variable field, or changes. It also runs each zone's task alone, and fails if that changes an object which another zone's session reaches, or a static one.
It sees only the code that its scenario runs, and leaves out answers, which the API's thread has always read.

Its first version passed while proving nothing, twice: a callback led from each session to all the others, so every object seemed to be the task's own. The test of a planted write showed that both times.

## Wrong guesses

- **Idle evaluators were thought to be free.** In a replay of 12,000 living servers of gauges, four took 1 to 2 ms a beat each, beside the coordinator's 46. Each also held the roster.
  They now start from a snapshot when there are over 500 queries of series, so a cluster of gauges has none.
- **Evaluators proposed retries, as a home does.** Each had a budget of its own, so there were 2.5 times as many, and the agents sent 21.1% of streaming in place of 19.5%. The coordinator now proposes them alone, from the feedback.
- **Each change sent an evaluator all its queries' ids.** That was 3% of all the work in a living fleet, whose terms change at every beat.
- **A shed query's answer was taken as it came.** An evaluator whose orders were late shed an alert while the coordinator answered lesser queries, which `ShedInOrder` caught.
