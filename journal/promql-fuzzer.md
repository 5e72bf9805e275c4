# Comparing queries with a real Prometheus

**Problem.** Five queries were bounded and wrong from honest input. `up / on (instance, job) up` was one group of 3, a sum of sums hid unlike buckets, `sum(inflight{code="500"})`
of a gauge was 0, `absent` had no labels, and `bottomk` merged equal series. The simulation's truth knows eleven shapes of query, and `compare.py` twelve, so neither could see them.

## The harness

| option | |
| --- | --- |
| real daemons, which Prometheus scrapes too | Each batch waits some ten seconds of real time, and the two sample at different instants. It lost by argument. |
| a reference evaluator of our own | It would share our misreadings of PromQL. It lost by argument. |
| **the simulation, and a Prometheus that is backfilled with the same samples** | About 200 queries a second, on two cores of a busy machine. |

Series are steady, so values can be compared exactly. Rates, gaps and resets are therefore not compared here. The fuzzer applies Prometheus's rule for `exported_` labels itself, since nothing is scraped.
Agreeing with Prometheus is not enough for a histogram, since Prometheus adds unlike buckets too. So each fleet counts its observations a second time in the finest buckets, and an interval must hold both results.

Its first run found 301 answers that differed, among 5,000 queries that were each asked twice. With one fix taken out at a time, the 100 seeds of the build find the merged series in 68 queries, the gauge's
label in 21, `absent` in 11 and the buckets in 3. It cannot find the fifth, since Prometheus has no such data or fails the query. `labels.test` has that.

## What was wrong, and the choices

| fault | cause | now |
| --- | --- | --- |
| merged series | A label that only `on` named was in no schema, and so passed for a server's. | Only a label that the schema speaks of divides the members. Stored queries are mended without being put again. |
| a server's label came back after `by` | The agent kept it outside the series. | It is a label of the series, and it divides members only if it survives. Tracking it in the model alone could not be exact for a label that few servers have. |
| unlike buckets | Only an innermost aggregate knows how many servers have a bucket. | A sum of sums becomes one sum, and other merges are refused. A second term that counts each bucket's series would allow them all, but would double every histogram's traffic. That was argued, not measured. |
| `without` over a histogram's quantile lost every label | Its labels were taken from its first argument, the number. | They are the buckets'. The fuzzer found it. |
| 0 / 0 was no group, and `scalar` of nothing no number | `count`, `sum`, `or` and `!=` then differed. | A sample can be NaN. |
| `clamp` or `* 0` of an agent's NaN was bounded | NaN arrives as the widest range. | The result is the widest range too. |
| `count(count by (site) (m == 0) * 2)` counted zeros | Zeros were dropped only one level down. | They are shown only where no aggregate depends on them. |
| `sum(a) + max(b) * 0` threw in the planner when `b` was 0 | A relative width was divided by the value. | A term at zero has an absolute width. The fuzzer found it. |

**A gauge and a label that no server has.** Three rules were tried.

| rule | result |
| --- | --- |
| Always read such a query as series. | It is always right. Three scenarios failed, each of which puts a query before the servers with its label come. Those queries lost their filters and probes for good. |
| Keep the gauge, and be unavailable while no server has the label. | `Recovery` failed on 3 seeds of one test. `max(m{canary!="true"})` would go dark when the last canary was retired. |
| **Wait if it selects nobody without the label, and otherwise read series.** | The query that waits loses only a 0 that meant nothing. |

The choice changed two checks of the simulation. `Recovery` demanded the bounded 0 of such a numerator. `GaugesAsSeries` took a label from the roster that the query reads from agents.

**Refusals and the catalog.** A stored query is parsed again at every start, so a new refusal would have made the catalog unreadable. `Query.parseStored` keeps such a query, as one that is always unknown.
One of the 40 [public queries](../docs/internals/public-queries.md) is now refused. It has no result in Prometheus either.

## Wrong guesses

- I took the widest range through `sqrt` as the widest range. It must stay undefined, and the property test of formulas said so.
- Two differences were Prometheus's own: its running mean of values whose mean is 1 was not 1. The fuzzer now rounds means.
- The first generator did not find the merged series in 100 seeds once the fix was taken out, since most of its matches were ambiguous. It now also matches on enough labels.

## What is left

A label that most servers have is empty on the others, whatever their series say. `sum by (code) (gauge)` that was put before any server had enrolled has one group until it is put again.
Both carry a warning, and both are in [the table](../docs/series.md#differences-from-prometheus).

    mvn -Dquick -pl testing/simulation -am test -Dtest=PromqlFuzzTest -Dsurefire.failIfNoSpecifiedTests=false -Dpromql.seed=20000 -Dpromql.seeds=1000

## 400 more seeds

Seeds 441000 to 441399 gave 20,000 queries of steady series, of which 9,187 had values to compare, and 26,000 answers over moving ones. Three differed.
One was wrong: `stddev` over groups said "at least 0" where an infinite group made it NaN. Two bounded differences of quantiles had no `bucket`, because it was wholly open. They now give it.
An earlier seed, 173091, had lost its `bucket` in `minute`, which now gives a wide interval its whole range.
With those mended, 100 seeds from each of 553000 and 554000 showed no difference over steady series.
