# Cells: one pipeline for gauges and series

The design that this replaced is at `4751128b`, here called `three-pipelines`, and can still be run and compared.

## The problem

Gauges had filters, series had none, and estimates planned the same groups a third time. So a looser bound saved nothing on any query of
series, which at full size took the user's whole 10%. Each path had its own plan, digest, evidence, probe and result, and a new aggregate touched 28 files.

## The design

A *subject* is one question of one group of servers in one zone, and a *cell* is one key of it. A relay turns gauges and series into the same
readings (`Column`), adds them up for each subject, and reports the subjects that have left their filters. [Soundness](../docs/internals/soundness.md) has the argument, and
[allocation](../docs/internals/allocation.md) the policy. These were the choices. Those with no figures were made by argument.

- **Filters are derived, and not sent.** Both ends keep a `Layout` of centres and rules, and one function lays a filter around each centre. A new plan therefore costs no reports.
  The other option was to send intervals, which the coordinator cannot aim at a value that it has not heard lately.
- **The relay checks the decoded digest.** `DigestChecker` applies its own digest as the coordinator will, and covers a subject only if the result holds the true tally.
  So rounding, scale factors, listings and every other policy are outside the trusted code.
- **The coordinator measures noise from reports alone.** The squared moves between a random walk's reports add up to its variance times the time, whatever caused them.
  Relays used to measure noise and send it.
- **A digest has no dictionary that outlives it.** A session's dictionary needed limits, resets and a rule for lost frames. The price is bytes, which [front coding](#rankings-of-sums) halves.
- **Values are doubles that round outwards.** Ticks are gone.
- **A tally is an object, and not a row of flat arrays.** Keys, unlisted rests and doubtful holders would each have needed arrays of their own. We did not build the other,
  and [the cost in processor time](#what-it-measured) says that it should still be tried.
- **Deleted:** the filters for each source at the coordinator, pools, the second digest and plan, running and divided summaries, worker threads and the rival allocators.

## The gate

Once sums and extremes worked, group reports on full-size `kestrel` had to be at most 1.3. One replay each, of seed 2401:

| | group reports | all reports |
| --- | --- | --- |
| `three-pipelines` | 1.085 | 1.69 |
| the first version | 1.48 | 2.16 |
| with a leader kept above its band | | 1.92 |
| with a max's ceiling set by 16 beats, and not 6 | 1.16 | 1.785 |

Less cautious overbooking, a longer memory for ceilings and wider filters beside estimates each changed the last row by 0.005 at most.

The first version failed, and the cause was maxes, which we had thought the easy part. A leader's filter reached down into the band of those behind it, so it could
fall without a word, and one beat in twenty needed probes. The last version passes on traffic. **It fails the gate's other half:** digests, summaries and planning did not become five times cheaper.

## Rankings of sums

These were half of the cost of series, and the first version was worse than no filters at all: 16.4 against 10.65, with 12,000 servers and 5,000 queries.
With ten or twenty leaders, some cell leaves its filter at 86% of beats, so filters save few reports here. What matters is probes and bytes.
One replay each, of 3,000 servers and 1,250 queries. Each row keeps the changes above it, unless it says otherwise.

| | all reports | subjects probed |
| --- | --- | --- |
| `three-pipelines` (92% bounded) | 6.77 | |
| the first version: a rival may reach half of the way to the last leader | 7.32 | 1,985 |
| *not kept:* a smaller share of the gap, and a plan at every beat | 7.38 | 1,968 |
| rivals are no wider than the last leader | 6.61 | 1,424 |
| values are rounded to what the leaders need, without counts of holders | 6.18 | 1,432 |
| lower ceilings, and rivals as narrow for their size as leaders | 6.32 | 1,028 |
| keys are front-coded, a first probe asks only for the watched cells, and the two overstatements add up to the gap | 5.88 | 1,397 |
| a ranking gives out 90% of its width | 5.79 | 1,151 |
| **two slacks of a shared cell are compared at its own value** | 5.21 | 37 |

We guessed that plans were stale, and then that overbooking lost too often. Neither was so: without overbooking, probes were as many. Counting bytes by kind found two causes of the size.
Spelling keys took 60% of them. And a first probe replaced a subject's centres with a short list, so that the next beat had to send 450 keys again.
Most probes came of a plain bug, which we found only by printing each leader that was too wide. Where two rankings share a subject, a relative slack and a fixed one were compared at the
first cell's value, so a small leader could get the other ranking's ceiling. The rows above it were tuned with that bug in place, and we have not gone back to see which are still needed.

## Batches of moves

On `noisy` nearly every move took a frame of its own. One replay each, of seed 2401:

| | reports | messages | off |
| --- | --- | --- | --- |
| batches 15 ms apart | 4.82 | 1.29 | not recorded |
| five batches a second, besides alarms | 4.70 | 1.17 | 4.8% |
| a restless zone's batches 120 ms apart | 4.58 | 1.05 | 5.8% |
| **the same, 60 ms apart** | 4.73 | 1.19 | 4.7% |

Fewer frames cost accuracy between beats almost in proportion to the delay. No option meets both targets and keeps the accuracy. We took 60 ms, which is between them and **misses both**.

## What it measured

The [benchmarks](figures-up-to-the-flat-path.md#one-pipeline) have the runs, beside those of `three-pipelines`. In short:

- **Gauges cost 3 to 6% more reports** on `kestrel` and `noisy`, and 10% more on `weathered`. `spikes` and `lockstep` cost a half and a third of what they did.
- **Series have filters.** With 12,000 servers and 5,000 queries, reports are 8.37 against 10.65, and 7.45 with bounds four times as loose. Partials are now the largest part, and no bound shrinks them.
- **Reallocation saves little.** With `--allocator equal`, reports were 1.95 against 1.85 on `kestrel`, and 4.81 against 4.73 on `noisy`.
- **Processor time did not fall.** We had expected it to, since a beat does less. [The profile](processor-time-of-cells.md) shows where it goes.

## Faults found on the way

- A gauge that is infinite is kept as the largest double, and was at first bounded there.
- A partial rounded both ends of a max, although one may be all that matters.
- A result that was trimmed for planning left some keys no allowance, and partials grew by a third.
- A second reading found [six more](reviewing-cells.md). Writing out the argument found that nothing checked that both ends had had the same plans, so plans are now numbered.
- A new `topk(2)` could be answered from the shared tally of a `topk(1)`. Such a tally now counts as awaited.
- A quantile's probe asked for coarse bins whenever a missing member made its window infinite.
- Planning evaluated each query's formula again, and charged no token for it. The audit stalled every coordinator with nests of `label_replace`. Planning now has a small limit for each key, and matches no pattern.
