# Pooled slack, and what it took to make it pay

Superseded by [cells](cells.md), which keeps no centre for each source. This entry describes the code at `4751128b`.

## The problem

With a filter in each source, 63% of kestrel's sources escape at every beat: the bounds that people ask for are about as
tight as the noise, and a source with three metrics reports if any one escapes. Prices barely help.

All figures here are `coordinator_reports` from `leeway replay` on 70 s of kestrel (seed 21) or noisy (seed 22), one run
each, since a replay is deterministic. The last 30 s are measured. Commit 0948782 has every variant behind a system property.

| first versions | kestrel | noisy |
| --- | --- | --- |
| per source, Olston (untuned) | 10.83 | |
| per source, uniform | 9.05 | |
| per source, priced | 8.71 | |
| pooled at the relay, priced | 2.85 | 7.35 |

The per-source rows were unfairly high: a filter kept narrow by a sum set off spike alarms for values that no max cared
about. With that mended and fewer orders, priced is 7.33. Pooling still wins by far, but missed noisy's target of 7.

## What we tried on top of pooling

| change, each on top of those kept above it | kestrel | noisy | kept |
| --- | --- | --- | --- |
| start | 2.85 | 7.35 | |
| **scale factors**: one a zone for its common movement | 2.54 | | yes |
| the factor as a ratio of sums, not a median | 2.55 | | no |
| less slack for sources that report often anyway | 3.49 | | no |
| worth of slack times pool size^0.4, ^0.7, ^1 | 2.34, 2.29, 2.34 | 6.31 at ^0.7 | no |
| that, and *more* slack for sources that report often | 2.03 | | no |
| **marginal savings** (below), in place of both | 1.88 | 4.83 | yes |
| marginal savings with two fitted constants | 1.83 | | no: 3%, and tuned to one generator |
| overbooking the width that exact pools leave unused | 1.76 (from 1.83) | | no |
| **forecast centres** | 1.80 (from 1.83) | | yes |

**The wrong guess that led to marginal savings.** The design says that a source which reports every beat anyway should get no
slack. Acting on that made things a third worse. Out of curiosity we turned the sign round, and it was a large gain, which
meant that the cost model was wrong. It was: we had treated a pool as one random walk with its members' noise combined,
so a pool with one noisy member looked hopeless and got nothing, and then its quiet members had to report every beat too.
`MarginalSavings` counts each member as saved once the slack covers it and those quieter. With it, weighting by
past reports changes nothing (1.86 against 1.88), which is how we know that it was the missing piece.

**Scale factors** cost one report a zone (0.056) and save 0.4. A site's demand moves all its servers together, and common moves never
cancel. Without scale factors, marginal savings give 2.23.

**Forecast centres** do little on kestrel, whose values are close to random walks. We kept them for what they do to white
noise, which real gauges resemble more: on kestrel's fleet with 2% white noise about fixed levels, 1.99 against 2.61. A
first trial showed no effect at all, because the relay took its sample before it updated the trend.

**Overbooking** gains 4%, but by design it sends about one large sum in eight through a probe. That is a round trip to the
relay added to the age of those answers, 80 ms across an ocean. We preferred the freshness. It was adopted later, with group reports (d10ce801).

## Why this is still safe

A digest names the plan that it was checked against, and the relay checks each pool on that instant's readings. Centres and scale factors are only guesses that both ends share. A bad one costs reports.
