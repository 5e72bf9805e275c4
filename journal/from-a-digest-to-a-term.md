# From a digest to a term

**Summarising ranked sums takes about 40% less, and the coordinator's own thread does about 40% less with each digest. Applying a digest gained only about 15%,
and for gauges nothing.** The aim was to halve the whole stage, and that was missed.

## The problem

At 60,000 servers of series and 5,000 queries, each of four coordinators spent these, in ms a beat over all its threads (`3247eeff8`):

| work | ms | where |
| --- | --- | --- |
| applying digests | 139 | decoding 27, claims 44, new centres 16, measuring noise 14, scaling 10 |
| folding them | 35 | all on its own thread |
| summarising | 119 | all after the last digest |
| encoding and decoding partials | 23 | |

A zone has about 1,150 subjects and 20,000 cells. Its 75 ranked sums have 225 cells each, of which 44 are named and 55 are sent at a beat. The others have only a ceiling.
Each cell was passed over about twelve times, at 3 to 15 ns a pass. Reading a coordinator's 1.1 million centres once and decoding a third of them would take about 50 ms.

## What was changed

All the runs were on a crowded machine, where the same code took up to twice as long from one minute to the next. So old and new ran side by side.

| change | gain |
| --- | --- |
| A coordinator packs the keys that have only a ceiling (`Ceilings`). Summarising adds them without rounding each sum, and a subject that lacks a member no longer gives each of them a slot. | with the next row, see the recorded digests below |
| Places are sorted as plain numbers, an update's fields are one array, and a relay's passes over a layout read arrays. | summarising, 5 to 20% by themselves; applying, nothing |
| The task that applies a digest also renumbers its keys (`Renumbering`) and finds its absent members. The lengths of keys are counted only if they may exceed the limit. | the own thread's part, 346 samples to 216 in a replay of series, and 392 to 240 for gauges |
| A quantile's outer bins are joined in place. | summarising gauges, 384 samples to 314 |
| A coordinator keeps the filters of all but sums, a relay copies those that it has just checked, a new stretch makes no new rule, and named keys are remembered (`KeyMemo`). | none that could be measured: gauges, 732 samples to 704 at the coordinator, and 788 to 806 at relays |
| The retries of one turn share one poll of each relay, as those that open an instant did. | not measured. Polls had taken 48 ms a beat of the own thread in a surge |
| A term that still waits for a tally is amended when that comes, or at one of two fixed times, if partials are costly. | not measured. When reports trickled in, terms had been summarised two to three times a beat |
| Lanes use their tables again. | not measured. They were about 5 MB a beat |

The plans and digests of a replay of 4,000 servers and 2,500 queries were recorded, and two copies of its 20 sessions were played through `Layout` and `Combiner` alone. These are
medians of 16 steady beats, in ms, over six passes of each build:

| | `3247eeff8` | after |
| --- | --- | --- |
| applying | 70 to 85 | 61 to 74 |
| summarising keyed terms | 24 to 30 | 14 to 18 |

The replays were of that workload, and the gauges were `time-beats` with one of four coordinators of 240,000 servers and 20,000 queries. Each is one run, and the later build
had changes in other areas too. The replay had no offence, also when every partial was taken to be costly. Ceilings are rounded up to floats, so its figures moved in the last digit.

## Wrong guesses

- **That most subjects do not change.** Seven in ten ranked sums are scaled at each beat, and five in six are reported, so their filters cannot be kept.
- **That branches were the cost of filters.** A loop that widens all cells alike, and then the named ones again, gave the very same claims in the same time.
- **That many ceilings are hardly needed.** Only 18% of a ranked sum's centres are under 0.8 of their rest, so dropping them sooner was not tried.
- **That the limits on inlining were the cost.** The JVM's own limits made applying about 17% quicker in one run, and limits halfway to them made no difference in another.

## What stands in the way

- **Decoding** is now a third of applying, at about 90 ns a cell. Each number's length depends on the one before it. Fixed widths for a row would be quicker, and would send more bytes.
- **New centres** are still copied twice, and indexed and scaled in passes of their own.
- **Each instant allocates its tallies.** Using them again needs a rule for when the last round and `LastReportStore` have let go.
- **A zone whose first digest is late** has all its terms summarised again, each over all its zones. A summary from before a zone was covered cannot say whom it lacks, so it cannot stand meanwhile.
- **Folding** is still on the coordinator's own thread, and summarising still begins after the last digest.
- **A new session's first digests** gained only what any digest did.
