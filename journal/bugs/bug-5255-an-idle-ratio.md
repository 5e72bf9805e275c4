# Bug 5255: an idle service's ratio paged as absent

**Found by** an independent test of the connectors, beside Prometheus.

**Symptom.** While a recorded ratio was 0 / 0, its `absent_over_time` fired, and its `count_over_time` had no series.

**Cause.** Such a step was empty for every function.

**Mend.** The functions that only count series count it. That costs nothing.

**6250** showed in the test of that mend. `absent_over_time(...) > 0` was unknown with `internal_error` while the series was there. `Verdicts` took a clear alert whose shown value passes its threshold for a fault, and did not know that an absence can drop its value.

**Test.** `WindowEditsTest.theRatioOfAnIdleServiceHasSteps` shows both.
