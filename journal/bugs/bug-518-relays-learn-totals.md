# Bug 518: a relay is sent the answers of queries that include its zone

**Partly open.** Whoever holds one zone's relay can work out fleet-wide sums, extremes and rankings from its filters, unless the zone is marked [untrusted](../untrusted-zones.md).

Found by the review of security that examined bbc28c73.

It is now stated in [the threat model](../../SECURITY.md), since filters that coordinators size from the result are the design that was asked for.

**How it shows.** Zone b's relay is sent the exact total of `sum(m)`, nearly all of which is zone a's. `RelayLearnsTest` shows it.

**Cause.** A plan's `Target` has a sum's total or a max's level, from which the relay sizes its sources' filters.

**Why dropping the field is no fix.** A sum's relay needs only the bound and its ratio to the total, but the total is their quotient. Even the bound alone is the total times a percentage that is easy to guess,
and so are the slacks of the rules. A member can stay silent under a max only if it is told a level that the max is above. Filters that told nothing would have to be sized from the zone's own values, which is another design of allocation.

**Why rounding is no fix.** A relay chooses its own zone's values. It can raise them until a rounded number in its plan changes, and so find the others' total to any precision. Only plans that do not depend on other zones at all tell it nothing.

**An attempt.** A review gave every subject an exact rule and no target, and replayed the built-in workload with 3,000 sources for 90 s. Every answer was bounded, and reports fell from 2.9% of streaming to 2.1%.
But that was because nothing was sent between beats: the 3,601 notices became none, and there were no estimates. That breaks other promises, so it was not kept. Probes would also still have named other zones' leaders.

**A second attempt: plans from a zone's own values.** It was built in steps, on a copy of 64c7e0aed.

1. **Targets.** A sum's level was the zone's own, scaled up by the number of members. A max's was the zone's own, with no floor.
2. **Slacks.** Each cell had the query's share of its own value, or its members' part of an absolute bound, and there was no market. Keyed terms, formulas and, after the first simulation, alerts on gauges were exact.
3. **Windows and lists.** Quantiles had fixed bins over all values, histograms had all their buckets, and rankings listed all their keys.
4. **Probes.** None was sent, since even a probe that names no value tells that the result is near a threshold.
5. **For series,** each key then got a third of the query's share of its own value, and coordinators went on cutting their lists for each other by the result, which no relay sees.

Each cell is one run of `leeway replay`, on a workload from `leeway bench generate --seed 5181`. Reports are in percent of streaming.

| workload | steps | reports | kB/s at coordinators | bounded answers | notices |
| --- | --- | --- | --- | --- | --- |
| `--sources 3000 --seconds 90` | none | 2.79 | 38 | 12,500 | 3,152 |
| | 1 | 3.41 | 41 | 12,500 | 3,215 |
| | 1 to 4 | 3.86 | 60 | 12,500 | 3,139 |
| the same, `--profile white_noise` | none | 4.48 | 59 | 12,486 | 4,715 |
| | 1 | 4.02 | 51 | 12,486 | **2,361** |
| | 1 to 4 | 4.24 | 67 | 12,486 | **2,360** |
| `--sources 3000 --seconds 60 --bound-scale 0.05` | none | 4.98 | | 8,250 | 4,305 |
| | all | 5.06 | | **8,247** | **2,148** |
| `--series --sources 1500 --seconds 100` | none | 2.70 | 93 | 6,199 | 0 |
| | 1 to 4 | 13.63 | 1,180 | 6,201 | 0 |
| | all | 3.90 | 183 | 6,201 | 0 |

No answer was wrong. On ordinary data it costs about 40% more reports and up to twice the bytes, so at these sizes the budget does not rule it out. It was not run with 60,000 sources, where noisy data takes 9% already.

**Why it was not kept.** It broke a promise, and lost notices.

- **An answer stayed too wide with every member present.** `leeway simulate --seeds 30` failed `Recovery` at seed 23, where the unchanged code kept every promise. `quantile(1, errors) within 0.025` needed finer bins than the fixed ones. Finer bins would mend that seed,
  but a summary has 500, and a zone that is not told where the quantile lies must count all its values that finely. So a large zone with a tight bound would have to send every value, and likewise every key for a ranking. Twenty seeds with `--series` passed.
- **Half the notices were lost** on noisy data and with tight bounds, from the first step alone. The likely cause, which was not traced, is that servers spend their few alarms on values that are high only for their own zone.

**What would be left to build.** Summaries of any size, with the traffic that those take, and a larger budget of alarms. To hide only the totals of sums would pass the test and leave the leak for the other aggregates.
