# Ticks are binary

Superseded by [cells](cells.md), whose values are doubles. This entry describes the code at `4751128b`.

**The problem.** The audit found that `count(load >= 500) within 0`, on a metric with a resolution of 0.1, stayed widened
for as long as a server was at exactly 500. A tick was the resolution over 256, and no multiple of the double nearest to
0.1 is 500. So the relay rounded the value outwards to the ticks on either side, and no probe could sharpen that.

**Options.**

- *Mark a reading that is an exact decimal multiple of the resolution.* It would place every decimal threshold, but the
  mark has to pass through samples, evidence and exclusion bands, all for one kind of query.
- *Let tick n stand for the double nearest to n decimal steps.* Then a sum of ticks is no longer the sum of the values,
  and every sum needs an allowance for rounding, even a sum of zeros.
- *Make the tick a power of two* wherever the resolution is not a whole number. One method changes, and sums stay exact.

We took the last. Whole numbers, halves and quarters are now exact at any resolution under 1, in counts, alerts and
sums, unless the range is so vast that a tick cannot be made finer. What was exact only by luck no longer is: a value of 0.1, 0.2 or 0.4 at a resolution of 0.1.

Relays and coordinators each work the tick out, and a mixture of old and new would be silently wrong by a large factor.
So frames got a new version.
