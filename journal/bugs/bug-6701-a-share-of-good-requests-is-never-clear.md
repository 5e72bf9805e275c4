# Bug 6701: an alert on 99.9% of good requests is never clear

Found by an independent test of the mend of [bug 5361](bug-5353-slips-that-hid-in-a-doubt.md), which caused it. A service had no errors. `sum(rate(good[2m])) / sum(rate(all[2m])) < 0.999` was [0.9989, 1.0011], and so unknown for good. The last release gave [0.9995, 1.0005], and was clear. `1 - good / all > 0.001` is unknown too. A page that such a rule has opened stays open after the errors have left its window.

**Cause.** Each rate now allows for 500 ppm either way. The two sums are divided as if their clocks were unrelated, so the share is doubted by 0.1% either way, whatever the window. A target of 99.99% was already out of reach at 200 ppm.

**Mend.** There are two parts, and neither takes back the 500 ppm.

- **The agent proves its clock's rate.** `ClockOffsets` keeps the cluster's time less the monotonic clock at 32 earlier readings. A window's drift is at most the change of that offset, and 20 ms for a relay's own error. It is never taken for less than 200 ppm. That helps every rate, and so steps too.
- **The common factor cancels.** If a comparison of two sums of rates turns within 0.4% of their being equal, a further term is their difference, which each agent takes page by page. `Proportion` then compares `1 + difference / all`. `good / (good + bad)` needs no further term.

**A wrong guess** was that the first part would do. On real processes it left a share over two minutes at 1 ± 0.00075, which is barely clear, and it does nothing for a short window or a far site.
Nor can a coordinator take the doubt out again, since filters add widths of their own.

**Cost.** An agent keeps under 1 kB more. Such an alert has one more term, and is a condition and not a threshold, as one with an exact tie is.

**Tests.** `AvailabilityRuleTest`, and `ReportedSeriesTest.aLongRateHoldsTheTruthWhileASlewBeginsAndEnds`, which guards against 5361.

## What is left: bug 6980

The factor does not cancel between two windows over answers, which is what a rule's long rates are, or through the labels of a recorded name. Those have only the first part. The mend to try is a third window, over the steps of the difference.
`AvailabilityRuleTest.aShareOfTwoWindowsIsClearToo` is expected to fail.
