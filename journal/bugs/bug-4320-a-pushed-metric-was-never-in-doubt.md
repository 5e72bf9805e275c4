# Bug 4320: a metric that is only pushed was never in doubt

It was found by reading the assumption that came with the mend of [bug 3300](bug-3300-copy-under-another-job-is-left-out.md), and shown on real processes.

**How it showed.** A server took `orders` by StatsD, and had an exporter of a job that no server had read. `sum by (pool) (orders)` was bounded.
So a service that moves from pushing to a page, with a mistyped port, would drop out of its sums unseen.

**Cause.** A metric that only senders gave was ruled out for every exporter. That was a guess, and the guarantees do not assume it.

**Fix.** The exception is deleted. A job that has been read elsewhere rules out a pushed metric as it does any other, so one dead exporter of a known job still leaves such queries bounded.

**Test.** `UnreadInputsTest.aMetricThatIsOnlyPushedMayBeOnAPageOfAJobThatNobodyHasRead`.
