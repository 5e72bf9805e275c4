# Bug 1664: three queries stayed too wide under 40 ms of jitter

**An assumption,** which [the guarantees](../../docs/guarantees.md#what-no-design-can-keep-narrow) now state. On a network with tens of milliseconds of jitter, a tight query may stay `too_wide`. Its interval is true. Loosen its bound, or lengthen its window.

Found by a recording of clients' requests under faults; see [the check of the release](../check-of-the-release.md).

**Cause.** A value covers all that it could have been within the doubt about its time. In the simulation, 40 ms of jitter on Leeway's own messages leaves a rate over 10 s within 0.5%. It is too wide once reads of the exporter take 80 ms too. [An earlier check](../check-of-the-fixes.md#an-independent-recorder) traced most such groups of gauges to the doubt about their servers' clocks.

**Why it stays.** A sample may have been taken at any moment of its read, so two reads of 80 ms that are 10 s apart allow rates that differ by 1.6%. A narrower interval could be false. The three recorded queries were not traced again.

**Test.** `JitterTest.aTightRateIsBoundedWhileReadsOfTheExporterAreDelayedToo`, which is expected to fail.
