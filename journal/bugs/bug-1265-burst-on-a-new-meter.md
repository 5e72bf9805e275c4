# Bug 1265: a rate of Micrometer's meters missed a burst on a new one

Found by a test of the clients and inputs, with real processes.

**How it showed.** 300 errors came at once on a new `uri`, for which Micrometer made a meter. The bridge's `rate` gauge stayed bounded at 0 for a true 30, and its alert was clear.

**Cause.** `Rate` compares only the counters that are in both of two samples.

**Fix.** The bridge counts a new counter, timer or summary from zero. Any other new meter reads a total that may be old, so unless that is zero the rate is unknown for a window.

**Tests.** `MeterGroupTest.aNewMeterCountsFromZero` and `aNewFunctionsTotalMayBeOldSoItsRateIsUnknownForAWindow` failed before.

**Cost.** That window, after a `FunctionCounter` or a `FunctionTimer` is added.

**An attack** found that the window of a rate's very first meter begins with that meter. So 30 events gave 16.7 a second at first, where a full window gives 1. That is [bug 1312](bug-1312-first-meter-reads-high.md).
