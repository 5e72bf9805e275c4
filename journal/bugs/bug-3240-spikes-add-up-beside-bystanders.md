# Bug 3240: one server's spikes added up to a page while others had no sample

Found on real processes, in a test of the fix of bug 1771. No release had it.

**How it showed.** One of six servers was hot for 4 s in every 13, and was heard to be well in between. The exporters of two others failed during its first spike. `max(x) > 80 for 20s` paged after 59 s, with the tolerance that `apply` gives it.

**Cause.** A beat was [a free pause](../gaps-in-a-wait.md#a-missing-sample-differs-from-a-lost-one) whenever more members had no sample than the query tolerated. Nothing asked whether those members had made the condition hold.

**Fix.** Such a beat is only unseen if the condition fails with the missing as they last reported. Unseen beats are limited to one window, and need 10 s after them.

**Test.** `alerts-for-spikes.test`.
