# Bug 1822: restarting agents one at a time left tolerant queries unusable

**Partly open.** A restarted agent is missing for a whole window from functions such as `avg_over_time` of the metrics that it has or may be sent, so a quick rolling restart can exceed any tolerance. With `state_dir`, a page's windows of up to 10 minutes go on if the restart takes under half of its `interval`. Within your longest such window, restart no more of those agents than your queries tolerate.

Found by an independent test of the manual.

**How it showed.** Three agents were restarted in turn. For a whole window, queries with `avg_over_time` or `predict_linear` had nothing to act on, though the manual said that they stay usable.

**Cause.** Such windows start again, since a sample that nobody read may have been a spike. They did so even on a server that lacked the metric.

**Fix.** With `state_dir`, a page that lacks a metric on both sides of a clean restart is taken to have lacked it in between, as it is for a rate. Every window that the recording can fill also goes on if the first read ends within one and a half intervals of the last, since none was skipped. That serves pages that are read every 10 s or less often, and not the default of 1 s. The manual says how to pace restarts.

**What failed.** Means and slopes were made to bridge a clean restart as rates do. `TrueTimeTest` then found wrong bounded results in its first seed. A sample that nobody read can have any value, so no finite interval holds the mean. Only a new run that reads before the old one stops could avoid the gap.

**Test.** `LostSamplesTest.aPageThatLacksAMetricOnBothSidesOfACleanRestartIsNotMissingFromItsMean` and `aMeanOutlastsACleanRestartThatSkipsNoRead`. `aServerIsSoonBackInAMeanAfterACleanRestart` is expected to fail.

**Cost.** A new run reads at once, so a window over such a restart can hold one sample more than usual.
