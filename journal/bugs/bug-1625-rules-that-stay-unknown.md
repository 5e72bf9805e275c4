# Bug 1625: some rules that fire in Prometheus stay unknown

All are mended but exact ties of rates, which [no design can decide](../../docs/guarantees.md#what-no-design-can-keep-narrow). Those raise `LeewayAlertUnknown`.

Found by a review of the documents.

**Cause.** An agent reported every infinity as any value, because an end of the number line carries NaN. Rates are intervals, so a tie overlaps. A new relay session vouches for no server's targets.

**Fix.** An infinity at the end that carries no NaN is reported as beyond 2^990, so `max(m) > 5` and `sum(m) > 5` fire. The opposite one is reported as beyond 2^990 on its own side, so `min(m)` is bounded beside a server at +Inf.

A `max`, a `min` or one server's sum that is fetched with exactly that range is known to be no NaN, so its alert is decided.

In a sum over several servers, a NaN and a number near 2^1023 could add up to that range too. So a server now sends a sum beyond 2^990 as open above, and nothing can cancel a NaN.
An exact sum that ends between -2^1010 and -2^989 then has -Inf and no NaN. An agent of version 11, or a gauge that stands for a series, could still mislead it, with a value within 0.02% below 2^1023 beside another server's NaN.

**What was rejected.** Counting NaNs and infinities in each tally would decide +Inf plus -Inf too, but every codec, filter and combiner would carry two more numbers for each cell. The infinity could travel as a finite number, but a sum would then cancel it against huge numbers, or against other servers' +Inf, and give a false interval.

**Why ties stay.** Take a counter that rises by 10 a second on a host with a perfect clock, and one that rises by 9.999 on a host whose clock is 100 ppm slow. Both agents read the same values at the same readings of their clocks.
Over 20 s the clocks part by 2 ms, which is less than a read or a round trip can take, so nobody can tell the hosts apart. The first must fire `>= 10`, and the second must not.

Deciding by the interval's middle was tried on the answers of 100 simulated servers, with `rate(sent_total[20s])`:

| true rate | one interval | intervals that hold the truth | middles at 10 or above |
| --- | --- | --- | --- |
| 10 | 9.9951 to 10.0049 | 100 | 0 |
| 9.999 | 9.9941 to 10.0039 | 100 | 0 |

So the middle would have called every exact tie clear, and ended its page. The upper end would have paged for 9.999. Dating samples by the schedule, as Prometheus does, only hides the same doubt.

**Targets.** A silent server with no last report now has the jobs of its [profile](../profiles.md) as targets (`dead-servers.test`).

**Tests.** `losing-infinity.test`, `QueryScriptsTest.anInfiniteSeriesFiresAnAlert`, `aMaxOrAMinPassesOverAnInfinityThatLoses` and `aSumAtMinusInfinityFiresAnAlert`. `infinite-sum.test` and `aSumOfSeveralServersAtMinusInfinityFiresAnAlert` have several servers.

**Cost.** A sum of a server's values beyond 10^298 is no longer bounded. Older agents still report any value.
