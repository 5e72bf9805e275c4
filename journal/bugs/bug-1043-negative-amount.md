# Bug 1043: a negative amount made a Micrometer counter's whole total a rise

**How it showed.** Found by a test of the agent's inputs, with real processes. A counter at a million that rose by 10 a second got one `increment(-50)`, and its rate was bounded at 101,062 for a window.

**Cause.** Micrometer's own counter takes any amount, and a total that falls is read as a reset.

**Fix.** The registry makes counters that leave out an amount which is negative, infinite or NaN, and start their metric's windows again, as the library's do.

**Test.** `LeewayMeterRegistryTest.aCounterDoesNotFallByANegativeAmount` failed before. `MeterSeriesTest` shows the windows and their recovery.

**Cost.** Such an amount makes the metric's rates unknown for a window.

**An attack** on real processes repeated the negative amount, and found nothing.
