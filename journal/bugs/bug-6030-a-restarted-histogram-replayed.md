# Bug 6030: a restarted OpenTelemetry application replayed its old exponential histogram

Found by an independent test of the clients and connectors. An application restarted under the same resource, and was idle for some pushes. At its first request, all that the earlier process had observed counted as new. A bounded p90 was 5 s where every request took 0.01 s.

**Cause.** `Point` kept each bucket's running total through a restart. The series came back with a recent start time, so windows counted their whole totals from zero. Without `rate`, the buckets held the dead process's counts after any restart.

**Fix.** A restart sets the buckets to zero, so they behave as classic ones do.

**Cost.** If a bucket has reached its old count by the new process's first push, the metric's windows start again, as they do for any other total.

**Test.** `OtlpRestartTest.anExponentialHistogramKeepsNothingOfTheEarlierProcess`.
