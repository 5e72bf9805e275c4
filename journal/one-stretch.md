# One stretch for each subject

## The problem

Series cost about 8.6% in reports at 60,000 servers. Five in six subjects of rankings were reported at each beat, plans were 3.2 MB a beat, and the planner kept an object for each cell and a map for each subject.
Four things kept a ranking's filters from holding:

- All 3*k* watched keys were as narrow as the leaders.
- A key that was not watched could rise only by its subject's ceiling. On one server that is about 3% of a large customer.
- Its width was never overbooked.
- A cell that was new had no slack until the next plan.

## The design

A term gives each key a weight, which all its subjects share, and the market sells each subject one number, its stretch. A slack is the weight times the stretch times the centre to the power 3/4.
A new stretch is five bytes in a plan. The market holds buyers, budgets and stakes in arrays that each plan reuses. What is left for each subject is `PlannedSubject` and one `Buyer`, and nothing for each cell.

| option | why not |
| --- | --- |
| Only the watched keys and one ceiling. | A pool has one or two servers in a zone. A server's largest unwatched customer is about 8% of its traffic, so the ceilings add up to 8% of the pool's, while the tenth leader is 0.9%. Each subject must bound its own large keys. By argument. |
| A slack for each cell, in arrays. | Of fifteen noises that are each estimated from a few reports, one is always out, so every rule would still be sent at each full plan. By argument. |
| Slack in proportion to the value, or fixed. | Counting noise makes the smallest cell escape first under the one, and the load makes the largest escape first under the other. The power was chosen by this argument, and not tuned. |

## What it measured

A replay of 12,000 servers took 11 minutes, so these are *slices*: every 24th pool of `--series --sources 60000 --queries 5000 --seconds 100 --seed 11`, in its own zones, with the queries that select those pools.
That is 1,975 servers and 98 queries. Pools make most of the groups. A slice's zones are too small for scale factors, and spell keys for few subjects, so compare slices only with slices.
All figures are in percent of streaming, from one replay each, with counters that were not kept. This seed was tuned on. [allocation.md](../docs/internals/allocation.md#what-it-saves) has another.

| each row keeps those above it | groups reported | with bounds four times as loose | plans' bytes, in messages |
| --- | --- | --- | --- |
| before | 4.73 | 3.43 | 0.45 |
| one stretch, rivals looser by their gap, and other keys free to rise by half | 4.52 | 3.16 | 0.22 |
| a formula's width shared by noise, rankings overbooked, and [forecasts](forecasts.md) | 4.17 | 2.87 | 0.23 |

| by itself | on | before | after |
| --- | --- | --- | --- |
| one stretch and the looser keys | rankings' subjects that escape, of 4.9 | 3.81 | 3.01 |
| a formula's width shared by noise, with no margin in a difference | escapes of the larger term of `transmitted - origin` | 2.10 | 1.25 |
| rankings overbooked | groups, with only rankings and loose bounds | 1.65 | 1.60 |
| slack worth less in a restless group | groups, with only ratios and differences | 3.73 | 3.69 |
| a subject's claim on width capped at a few equal parts | the same | 3.69 | 3.66 |
| a lower ceiling for a max that swings | a slice of `kestrel`: escapes and probes of the error rate's maxes | 0.134 and 0.051 | 0.152 and 0.029 |

The last saves little in groups. It is kept because each probe also costs a frame, and time.

## Wrong guesses, and what was not kept

- **That rankings cause most reports.** They were 90% of the cells, but were the only cause of 0.85 of the 4.73. Plain sums alone caused 2.1, and a ranking's subject was then sent along.
  A server has about eight errors a beat, so their rate moves by 8% a beat. No filter holds that within 1%, and each group has nearly two such subjects.
- **That pricing a group's subjects together would give the small groups all the width.** A group that is reported uses no width, so at the optimum every noisy group has about the same slack. That is why reallocation saves so little.
- The new market changed nothing for gauges: 1.51 against 1.52 on a slice of `kestrel`.
- Bolder overbooking only bought probes. With no margin, `kestrel`'s slice gave 1.53 and thirteen times the misses. With a factor of up to 10, ratios gave 3.72 against 3.69.
- Watching 2*k* keys gave 2.14 against 2.04, with twice the probes. Letting other keys double, under lower ceilings, gave 2.09.
- A ranking was at first never overbooked, since the keys that have only ceilings counted as using three times their width.

## Two more causes of bytes

**Picked keys beside a ranking.** Alerts on single customers share a subject with the rankings of their zone. The two listings together asked for every key, at every beat.
On a living fleet of 6,000 that was three in five of all the cells sent. A listing without leaders now adds only the keys that it names. With that, and fewer bytes for a ranking's changes, its digests fell from 1.44% to 0.44%.

**Feedback.** Once queries were shared, each sum's result went to every coordinator with members at each beat: 0.31% on that fleet. They plan it only at every sixth, so full plans now fall on the same beat everywhere, and the result goes once, a beat ahead. That left 0.15%.

In all, that fleet's `coordinator_reports` fell from 4.32 to 3.13 between these two changes' start and end, which includes a tenth off its partials from other work.
