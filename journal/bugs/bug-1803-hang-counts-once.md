# Bug 1803: a target that hung for half of the time was 92% available

Found by an independent test of the agent's inputs.

**How it showed.** `avg_over_time(up[60s])` was bounded at 0.92, and `probe_success` at 0.86, where Prometheus gave 0.5.

**Cause.** A read that took ten intervals gave one sample.

**Fix.** A sample counts once for each interval that its read took. A timeout of one interval would have failed slow, healthy exporters. An interval that held the means by sample and by time would have left the alert unknown.

**Test.** `ExporterHealthTest.aTargetThatHangsForHalfOfTheTimeIsAvailableForHalf`.

**Cost.** `sum_over_time` and `count_over_time` of a slow page are larger than before.
