# Bug 1625: some rules that fire in Prometheus stay unknown

**Partly open.** Most exact ties of rates, `up == 0` of a server that died before the last failover, and a sum over several servers that is -Inf raise only `LeewayAlertUnknown`. Route that alert, `clamp` such series, and page on `leeway_source_up == 0` too.

Found by a review of the documents.

**Cause.** An agent reported every infinity as any value, because an end of the number line carries NaN. Rates are intervals, so a tie overlaps. A new relay session vouches for no server's targets.

**Fix.** An infinity at the end that carries no NaN is reported as beyond 2^990, so `max(m) > 5` and `sum(m) > 5` fire. The opposite one is reported as beyond 2^990 on its own side, so `min(m)` is bounded beside a server at +Inf.

A `max`, a `min` or one server's sum that is fetched with exactly that range is known to be no NaN, so its alert is decided.

**What was rejected.** In a sum over several servers, a NaN and a huge number can add up to that range too. The infinity could travel as a finite number, but a sum would then cancel it against huge numbers, or against other servers' +Inf, and give a false interval. Ties and targets were not tried.

**Tests.** `losing-infinity.test`, `QueryScriptsTest.anInfiniteSeriesFiresAnAlert`, `aMaxOrAMinPassesOverAnInfinityThatLoses` and `aSumAtMinusInfinityFiresAnAlert`. `aSumOfSeveralServersAtMinusInfinityFiresAnAlert` is expected to fail.

**Cost.** None is known. Older agents still report any value.
