# A filter is laid where the value is heading

**The problem.** With [one stretch](one-stretch.md), no other sharing of width saved anything. What was left was where a filter lies. It was always around the last value, which is best only for a random walk.
A rate over a window goes on as it was going, and a noisy gauge comes back to its mean.

**The options,** in a model of single values, as reports against those of a filter around the value. The slack is in deviations of a beat's move.

| data | slack | the old centre moved 70% of the way | a fitted forecast |
| --- | --- | --- | --- |
| like `kestrel`'s egress | 1, 2, 3 | 0.97, 0.90, 0.81 | 0.95, 0.87, 0.75 |
| like its error rate | 1, 2, 3 | 0.93, 0.79, 0.61 | 0.89, 0.65, 0.35 |
| a rate over 10 s | 1, 2, 3 | 1.20, 1.28, 1.25 | 0.85, 0.83, 0.86 |
| a random walk | 1, 2, 3 | 1.05, 1.10, 1.11 | 1.00, 1.00, 1.00 |

Moving part of the way needs no state, but loses on half of the data. So the relay, which sees every value, fits two numbers for each question (`Tendency`), and an update carries one factor for its centres.
Evidence is untouched: the claim is the value, and `DigestChecker` still checks each later filter.

**What it gained** is less than the model said, since most reports come from subjects whose slack is under one deviation. One replay each, of slices, in groups reported as a percentage of streaming:

| | without | with |
| --- | --- | --- |
| one region of `kestrel`, 8,097 sources | 1.65 | 1.59 |
| of which escapes of the error rate's means | 0.18 | 0.14 |
| the ratios and differences of `--series` | 3.76 | 3.69 |

It costs 3% more bytes in digests, and about 50 bytes of a relay's memory for each subject. On `kestrel`, sums that came out too wide and were probed rose from 0.7% to 1.8%, weighted by their members.
Its processor time was not measured by itself.

**A wrong guess.** A distance of over five deviations from the mean was at first taken for a jump, and got no forecast. A smooth rate is that far a third of the time, and a steady rise always is. Mending that gained only 0.5% more.
