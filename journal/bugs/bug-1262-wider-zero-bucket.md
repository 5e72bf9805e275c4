# Bug 1262: a histogram that widened its zero bucket had its history counted again

Found by a test of the clients and inputs, with real processes.

**How it showed.** A cumulative exponential histogram raised its `zero_threshold`, which moved three old events to the zero bucket. For a window its median was bounded at 0.00094 for a true 0.96, and its buckets' rate at 99,900 for 100.

**Cause.** Any bucket that fell was taken for a reset, so all the counts were added as new.

**Fix.** A bucket that falls is a reset only if the count falls too, or the start time shows one. Otherwise the buckets are taken afresh, and the metric's windows start again.

**Test.** `OtlpZeroBucketTest`, with and without start times, failed before. The original script now gives six unknown answers, and then true ones.

**Cost.** Each such widening makes the histogram's windows unknown until they have filled.
