# Empty results and NaN, as in PromQL

## A count of none

**Problem.** A count of series that all fail their test was 0, where PromQL has no result. Public rules such as `count(in_quorum == 0) < 2` therefore fired for ever on a healthy fleet (1422).
The fuzzer had missed it, because it excused every query that began with `count(`.

| option | |
| --- | --- |
| no result anywhere | `count(load > 90) within 0` would be unavailable whenever all is well. |
| a warning | The page would still be false. |
| **0 as a value, and no result in a comparison** | Where the 0 would fail anyway, as in `> 0`, the formula is left as it was, so the commonest alerts cost what they did. |

Stored queries must keep their meaning. `count(...) or vector(0)` loses the groups, and fires on a misspelt name. `sum(m > bool 5)` is exact for series, but turns a query of gauges into one of series, with other members.
So the old meaning got a name, `count_or_zero`, and conversion renames just the counts whose formula would otherwise change. It is also what `count by (site) (up == 1) < 3` is usually meant to say.

## A server's NaN

**Problem.** An agent reported NaN as any number, so one idle server's summary opened the fleet's max and led its rankings (1432).

| option | |
| --- | --- |
| drop NaN on the agent | If all servers are idle there is then no series, so an alert is never clear, and `count` and `or` are wrong. |
| a flag on each value | Every codec, filter and combiner would have to carry it. |
| **report it beyond all numbers, at the end that loses** | A max or a ranking passes over it and a sum keeps it, with no change between the agent and the formula. |

A value that is open at that end may be NaN, so it is widened before it is compared. That is not done for the ceilings of a ranking, which are open there by design and would be probed at every beat.
Passing +Inf on as it is was tried too. It made `max(m) > 5` fire, but gave answers a peak of 1.8e308 and changed the filters of other queries, so it was taken out again.

## The fuzzer with series that move

Backfilling Prometheus with a sample at each whole second makes it extrapolate nothing, so windows can be compared without a tolerance, for one of three lengths. Ten such fleets add 3,000 answers and about 20 s to the build on a busy machine.
A run of 100 fleets compared 30,000 answers, of which 10,310 were empty in Prometheus and 1,552 were not bounded. None differed. With the rule for counts taken out, 11 of the build's 3,000 differ.

Its first run showed four differences, and all were its own: three answers were about the beat before, and one ranking's last place was too close to call, as the answer said.
