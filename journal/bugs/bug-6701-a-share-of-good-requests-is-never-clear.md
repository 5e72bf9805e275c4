# Bug 6701: an alert on 99.9% of good requests is never clear

Found by an independent test of the mend of [bug 5361](bug-5353-slips-that-hid-in-a-doubt.md), which caused it. A service had no errors. `sum(rate(good[2m])) / sum(rate(all[2m])) < 0.999` was [0.9989, 1.0011], and so unknown for good. The last release gave [0.9995, 1.0005], and was clear. `1 - good / all > 0.001` is unknown too. A page that such a rule has opened stays open after the errors have left its window.

**Cause.** Each rate now allows for 500 ppm either way. The two sums are divided as if their clocks were unrelated, so the share is doubted by 0.1% either way, whatever the window. A target of 99.99% was already out of reach at 200 ppm.

**Why it is open.** Going back to 200 ppm would bring back wrong bounded rates, which are worse than an unknown alert. A mend would take the share as one less that of the other series, whose doubt is 0.1% of a small number. That needs both sides to be seen as one metric, in the planner and in the rule loader.

**Test.** `AvailabilityRuleTest.oneOnTheShareOfGoodRequestsIsClear` is expected to fail. Its neighbour shows that the rule is clear when it is written on errors.
