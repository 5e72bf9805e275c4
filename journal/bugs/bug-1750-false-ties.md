# Bug 1750: rates were taken for an exact tie when they were not

Found by an independent test of values and verdicts.

**How it showed.** A ratio of rates with the interval [0, 0] fired `>= 1`, and was clear for `< 1`.

**Cause.** A witness of zero overruled the intervals. `Ties` also made witnesses that proved nothing: where an operator paired different groups, where `le` became a regular expression, and where rounding hid a small constant.

**Fix.** `Tie` decides only where the gap between the sides may be zero. `Ties` makes no witness in the first two cases, and tests the identity in exact fractions.

**Test.** `false-ties.test`.

**Cost.** A true tie of those shapes is unknown.
