# A value outside its range counts as it is

Since [cells](cells.md), there are no ticks, and only an infinite value opens an interval. This entry describes the code at `4751128b`.

## The problem

A relay treated a value outside its metric's declared range as unknown, and an unknown value was assumed to be inside the range. With a
range of 0 to 1,000 and one server at 60,000, `avg(m) > 500` was `clear`. The simulation's truth made the same assumption, so it could
not notice.

## What we chose

- **Ticks have a limit of their own,** 2^40 (`Ticks`), so that sums over 4 million sources fit a long. Ticks are made finer than the
  resolution only while 16 times the range still fits. We tried 1,024 times, and seed 398 showed the cost: with a range of 1e12 and
  a resolution of 1,000, rounding alone used up a bound of 4,800 on a sum of 11.
- **A larger value saturates,** and an end at the limit means "open". Saturating keeps order, so a max, a quantile or a ranking needs
  nothing more. A sum carries the sides on which it is open. We did not take the alternative, to call such a member missing: an alert
  could then not fire on an infinite value.
- **A relay still cuts each filter to the range,** but only on a side where the value is inside. That is evidence and no assumption:
  a value that leaves changes its filter, and is passed on. Outside, the cut moves in doubling steps, so the value can still roam.
- **A member that was last heard outside, and goes missing, is open on that side** (`OutlierRegistry`). An overloaded server that stops
  reporting must not clear the alert. Its last value would be a narrower guess, but nothing supports it. Every coordinator learns
  this from the partials. It is not in the catalog, since nothing on the path of a report writes to disk.

## Series

At first each term of series opened its own range once its result had been beyond it. A newer query, or a coordinator that had not been answering that one, still took a
silent server to be inside, and a sum hid one negative member among the positive ones.

| option | why not |
| --- | --- |
| Use no declared range for series. | Sound, but a `max` over exporters could then never be decided while a server is missing. |
| Share what any term has seen, for each metric. | One server would open the range for the whole fleet, and a sum still hides it. |
| **Chosen:** the relay checks each source's values, and names the outliers to the same registry. | |

Such a source stays an outlier, since an expression seldom shows that all of a metric's series are back inside. `SeriesPathTest` has both cases.

## A sum below zero

A widened sum of a metric with a minimum of 0 had `lo` = -0.79. A zone's sum has up to three intervals: its members' filters added up,
its pool's centres give or take the slack, and a probe. We took the narrowest, and slack reaches below zero when the values are small.
All three are true, so we now take their intersection, which is never wider. No clamp to the range is needed, and it would now be wrong.

## Checks

`out-of-range.test`, `PooledSumTest`, and two planted bugs. In the simulation one signal in twenty stays above its range, surges leave
it, and failed inputs give values at the limit of ticks, 1e300 and infinities: `./leeway simulate --seeds 1000`.
