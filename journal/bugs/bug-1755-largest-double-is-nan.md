# Bug 1755: in a `min` or a `bottomk`, the largest double was taken for NaN

Found by an independent test of values and verdicts.

**How it showed.** `min by (queue) (quota) > 1000` was bounded and clear while one queue had 1.797e308.

**Cause.** For a min, a NaN travels as the range from 2^1023 to infinity. The largest double is rounded up to infinity on the wire, and so lay inside that range.

**Fix.** Rounding only widens a range, so one that starts above 2^1023 is no NaN. Agents send what they did before.

**Test.** `largest-double.test`.

**Cost.** Such a value is open above. By reading, a group that has only NaNs and the largest double, on different servers, can still be taken for NaN.
