# Bug 1625: some rules that fire in Prometheus stay unknown

**Partly open.** Most exact ties of rates raise only `LeewayAlertUnknown`. Route that alert.

Found by a review of the documents.

**Cause.** An agent reported every infinity as any value, because an end of the number line carries NaN. Rates are intervals, so a tie overlaps. A new relay session vouches for no server's targets.

**Fix.** An infinity at the end that carries no NaN is reported as beyond 2^990, so `max(m) > 5` and `sum(m) > 5` fire. The opposite one is reported as beyond 2^990 on its own side, so `min(m)` is bounded beside a server at +Inf.

A `max`, a `min` or one server's sum that is fetched with exactly that range is known to be no NaN, so its alert is decided.

In a sum over several servers, a NaN and a number near 2^1023 could add up to that range too. So a server now sends a sum beyond 2^990 as open above, and nothing can cancel a NaN.
An exact sum that ends between -2^1010 and -2^989 then has -Inf and no NaN. An agent of version 11, or a gauge that stands for a series, could still mislead it, with a value within 0.02% below 2^1023 beside another server's NaN.

**What was rejected.** Counting NaNs and infinities in each tally would decide +Inf plus -Inf too, but every codec, filter and combiner would carry two more numbers for each cell. The infinity could travel as a finite number, but a sum would then cancel it against huge numbers, or against other servers' +Inf, and give a false interval.

**Why ties stay.** A rate is a rise over a time that is known only to 200 ppm, and to the length of a read. So a true rate of 10 and one of 9.999 can give the same samples, and the first must fire `>= 10` while the second must not.
Deciding by the interval's middle would page on some rates below the threshold, and end pages on some above it. Dating samples by the schedule, as Prometheus does, only hides the same doubt. Neither was built.

**Targets.** A silent server with no last report now has the jobs of its [profile](../profiles.md) as targets (`dead-servers.test`).

**Tests.** `losing-infinity.test`, `QueryScriptsTest.anInfiniteSeriesFiresAnAlert`, `aMaxOrAMinPassesOverAnInfinityThatLoses` and `aSumAtMinusInfinityFiresAnAlert`. `infinite-sum.test` and `aSumOfSeveralServersAtMinusInfinityFiresAnAlert` have several servers.

**Cost.** A sum of a server's values beyond 10^298 is no longer bounded. Older agents still report any value.
