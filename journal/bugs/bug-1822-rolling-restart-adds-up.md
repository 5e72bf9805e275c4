# Bug 1822: restarting agents one at a time left tolerant queries unusable

**Open.** A restarted agent is missing for a whole window from functions such as `avg_over_time`, even if it lacks their metric, so a quick rolling restart can exceed any tolerance. Within your longest such window, restart no more agents than your queries tolerate.

Found by an independent test of the manual.

**How it showed.** Three agents were restarted in turn. For a whole window, queries with `avg_over_time` or `predict_linear` had nothing to act on, though the manual said that they stay usable.

**Cause.** Such windows start again, since a sample that nobody read may have been a spike. To bridge the gap would bring back bug 1802. Only a new run that reads before the old one stops could avoid it. The manual now says how to pace restarts.

**Test.** `LostSamplesTest.aServerIsSoonBackInAMeanAfterACleanRestart` is expected to fail.
