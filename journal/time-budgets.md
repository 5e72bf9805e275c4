# Budgeting time as memory is

**The problem.** Queries were admitted by their memory alone. One write token put 15 KB of nested `label_replace` over ten servers, and every coordinator
froze at each beat, again after a restart. One read token's explanations, full of `(?i)\PL|...`, held the API's thread for seconds.

    testing/tools/time-attacks.py ./leeway 0 none unicode nest nests moderate deep
    testing/tools/time-attacks.py ./leeway 60000 searches search groups churn watches

These are real processes with security on: three coordinators, each told of two cores, a relay, ten agents, and 60,000 idle sources in the second line. Another token reads an
answer 20 times a second, in 5 ms when nothing else goes on. Each cell is one run of 15 s on a busy machine, and gives the median and the longest read.

| attack | before | now |
| --- | --- | --- |
| `nest`: the query above | no reply in 20 s; not bounded in 90 s after a restart; a delete took 25 s | 3 and 205 ms; `too_slow`; bounded 3 s after a restart; a delete took 19 ms |
| `unicode`: the explanations above | 6 and 1,948 ms, and a quarter as many reads | 3 and 10 ms; refused |
| `nests`: 1,000 lesser nests | 160 and 6,000 ms, and 503s; a delete gave 503 | 4 and 237 ms; nearly all `too_slow` |
| `moderate`: 3,000 queries that fill the token's share | not run | 17 and 78 ms |
| `searches`: 16 costly patterns over the ids | 6 and 5,699 ms, and `zone_silent` | 13 and 88 ms; refused |
| `search`: one such pattern in each put | not run | 3 and 351 ms; 5 and 452 in an earlier run |
| `churn`: puts on 256 connections | 729 and 1,056 ms | 4 and 38 ms |
| `watches`: opening watches of 3,000 queries | 8 and 2,742 ms | 25 and 295 ms; 20 and 1,091 in an earlier run |

Every answer that the other token now got was bounded. The old version was also given both attacks as puts, and froze. The new one started on its catalog, was
bounded in 4 s, answered both `too_slow`, and took 19 ms over a delete.

## The roots

| cost | change |
| --- | --- |
| Nested streams walked a query's parts, and one parse took up to 103 ms. | One walk: at most 12 ms, over the same 33 kinds of nest. A stored text is parsed once, where it was twice. |
| RE2/J takes 0.12 ms to compile each `\PL`, and a query could have 4,000. | The cost is judged from the text, and limited for each query. A stored pattern is compiled only when it is used. |
| `a and on () b` looked at all of `b` for each group of `a`. | One pass. |
| `[...]` tested a character against each of its members in turn. | One lookup. |
| Each of 1,000 groups ran each `!=` and list over the whole zone. | A group tests its own members. |
| An annotation could repeat a long label hundreds of times. | Placeholders may add 2,000 characters. |

## The choices

**Steps are counted, not timed.** Timing needs no model, but it would suspend honest queries on a starved machine, and the simulation could not replay it. That option lost by argument.
Each formula pays for one pass over its result in `Formula.evaluate`, so a new formula is metered without anyone remembering to. In the bench of series 1.3 million steps took 100 to 170 ms.

**What cannot be cut off is predicted.** A search of the roster, the making of a query's groups and the sharing out of a bound change shared state, so an exception cannot end them.
Their steps follow from the text and the roster, and a query that is over is never begun (`SearchBudget`, `Cost`). None of this is checked when the log is applied, since
a replay would then refuse puts that had been acknowledged.

**The oldest queries keep their token's share.** Memory serves the cheapest first. But a query's steps are known only once it has run, so thousands of slow ones would be
found a few at each beat. Serving from the oldest needs only the steps of those that fit.

**Requests are timed.** They are only delayed or refused, so a pause does no lasting harm. A token's put is first rehearsed in `PacedQueue`, whose long rest is now that token's alone.
Before, one token's slow question made every token wait. Answers must be encoded at once, so `LoopShares` refuses and does not queue.

**There are still two engines for regular expressions.** The agent's could serve everywhere, and `Patterns` would go. But stored queries and maintenance windows may use syntax that it lacks,
and the log's outcomes depend on RE2/J's count of instructions. This too lost by argument.

## Honest use

| bench | before | now |
| --- | --- | --- |
| `--sources 20000 --queries 10000 --seconds 40 --churn --seed 41` | 100.00% bounded, on 1.36 cores | 100.00%, on 1.28 |
| the time to register those queries | 6.9 and 8.2 s | 9.1 s, and 11.4 and 13.1 s when every put took a turn, as a token's does |

An aggregate of a gauge takes 15 steps, of 300 that are free, so no number of them draws on a share. Queries of series took about 400 steps on average, with 1,500 and with 6,000
servers, and were charged up to 1,640 while they warmed up. A token's 10,000 would thus peak at 16.4 million, of 20. The costliest took 47,000, of a million. The run of 6,000 servers
failed the bench's own check, because the replay fell 1.7 s behind on eight shared cores. Nothing was run with 60,000 live servers.

## Wrong guesses

- **That 3 million steps, or 0.3 s of a beat, was a generous share.** The bench's 3,000 honest queries of series were charged 4.5 million as they warmed up. A share that fits honest use
  cannot protect others by its size. So lighter tokens are answered first, a turn ends by its steps, and a long evaluation counts four times.
- **That the rests made registering slower.** With 3 ms free in place of 1 it was little faster. An administrator's short, plain puts now take no turn.

## Left

- One search is not divided, and can take 0.4 s. Replaying an old log compiles and runs the patterns that it holds, once.
- Summarising a term, and merging its keys over zones, are limited only by the term's memory. Ten thousand fleet-wide counts are taken for ordinary.
- Coordinators that answer different queries, as in a large cluster, can disagree near a token's limit. A query that only one suspends has missing members at the others.
- A query that is tried again is `warming_up` for a beat or two, and may then be suspended again.
- Floods of cheap requests and of connections are still limited in all, and not by token. Clients that share a token share its fate.
