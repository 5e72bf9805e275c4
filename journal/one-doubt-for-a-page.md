# One doubt about time for a whole page

**Problem.** A page that takes 20 ms to read makes each rate over 10 s 0.4% wide, and each rate carried that doubt apart (1431). So `failed / all >= 1` was unknown throughout an outage.
A classic histogram's high quantile subtracts counts that are nearly equal, which multiplied the doubt by a hundred. With no doubt at all, outward rounding still kept the quantile 1 open (607).

| option | |
| --- | --- |
| date a page at one instant, as Prometheus does, and round so that sums stay exact | Everything cancels, with no new code. But a read of 0.9 s would put a bounded rate 9% off. It lost by argument. |
| send each rise and its span to the coordinators | Every server has its own span, so nothing could be added up on the way. It lost by argument. |
| **cancel the doubt in the agent, and ask the agent for whatever must cancel** | below |

## Three parts, and what each gains alone

**Spans.** A rate remembers its rise and the two readings that bound it. Rates with equal spans are divided, subtracted and compared by their rises. That decides the alerts that each agent judges, and nothing over a fleet.
Windows used to keep samples counted from their own first one, so two windows of five minutes seldom had the same start. They now keep the first sample in each 64th of the window on the input's clock.

The first version remembered spans for every rate. That raised a sum of rates from about 50 ns a series to about 75, the best of several runs of 2,000 series on a busy machine.
Only rates below an operator between series, or below a histogram, remember them now, and the others take 52 to 60 ns.

**Counts above the edges.** For a quantile from 0.5 up, agents subtract each bucket from its own histogram's total. These are the widths of exact answers in `SlowReadingsTest`'s fleet of nine servers:

| quantile | cumulative counts | counts above the edges |
| --- | --- | --- |
| 0.5 | 0.75% | 0.74% |
| 0.99 | 46% | 0.47% |
| 0.999 | 137% | 0.50% |
| 1 | 81% | 0 |

Reporting the remainders themselves would be narrower still, but each quantile would need an expression of its own. Reporting each bucket's own count would serve all quantiles, but one unknown bucket would spoil all the edges above it.

We had guessed that exponential histograms were safe, since their buckets are not cumulative. A replay showed otherwise: relays added them up and then subtracted. They now use each count once.
That raised the usable share of quantiles from 96.1% to 99.97%, in one replay each of `bench generate --living --series --sources 1500 --queries 400 --seconds 100`. Other changes were merged between the two, and no other kind of query moved by 0.1 points.

**A witness for ties.** Two sums over servers are intervals even when they are equal. Where a comparison's sides would then be equal, the query gets a third term: the difference, taken page by page. If that is exactly zero, it decides the comparison.
Adding it to every ratio would cost half as much again for nothing, since `> 0.05` is never a lasting tie. Two ends that merely look alike prove nothing, so that shortcut was not taken.

Two wrong guesses kept the witness from being zero. A sum kept the rises but still added the intervals, whose doubts do not cancel. And `or` rebuilt its values, and so lost their spans.

## What is left

A tie among three or more different sums, between two pages, or at another proportion than 0 or 1 stays unknown over a fleet. A quantile of anything but one plain sum still has cumulative counts.
