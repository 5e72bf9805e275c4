# Bug 1822: restarting agents one at a time left tolerant queries unusable

Found by an independent test of the manual.

**How it showed.** Three agents were restarted in turn. For a whole window, queries with `avg_over_time` or `predict_linear` had nothing to act on, though the manual said that they stay usable.

**Cause.** Such windows start again, since a sample that nobody read may have been a spike. They did so even on a server that lacked the metric.

**Fix.** With `state_dir`, a page that lacks a metric on both sides of a clean restart is taken to have lacked it in between, as it is for a rate. Every window that the recording can fill also goes on if the first read ends within one and a half intervals of the last, since none was skipped. That serves pages that are read every 10 s or less often, and not the default of 1 s. The manual says how to pace restarts.

With `allow partial windows`, which every rule of a rule file has, means and slopes [go by the samples on both sides](../windows-across-a-loss.md), and the answer counts the server in `partial`.

**What failed.** Means and slopes were made to bridge a clean restart as rates do. `TrueTimeTest` then found wrong bounded results in its first seed. A sample that nobody read can have any value, so no finite interval holds the mean. Only a new run that reads before the old one stops could avoid the gap.

**Test.** `LostSamplesTest.aPageThatLacksAMetricOnBothSidesOfACleanRestartIsNotMissingFromItsMean` and `aMeanOutlastsACleanRestartThatSkipsNoRead`. For partial windows, `aServerIsSoonBackInAMeanAfterACleanRestartIfItsQueryAllowsPartialWindows` and `WindowsAcrossRestartsTest`.

**Cost.** A new run reads at once, so a window over such a restart can hold one sample more than usual. Sums, counts and extremes still lack a restarted server for a window, since no finite interval holds them.
