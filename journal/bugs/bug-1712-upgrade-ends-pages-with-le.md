# Bug 1712: the upgrade ended pages whose group had `le="1"`

Shown on real processes by an independent test of the operator's tools.

**Cause.** A converted page kept the old spelling of the number, so its group seemed to be gone.

**Fix.** Conversion gives `le` and `quantile` today's spelling.

**Test.** `ConversionTest.aPagesGroupTakesTodaysSpellingOfNumbers`.

**Cost.** None.
