# Bug 1807: a StatsD window went on over a restart or a known loss

Found by an independent test of the agent's inputs.

**How it showed.** An increase of 51 was bounded at 1 if the agent did not know the counter's name.

**Cause.** An empty window trusted the checkpoint's list of metrics, and a drop ended only the windows of known metrics.

**Fix.** A drop or a lost request is a `Loss` of every metric that its input could have been sent. Across a restart, an empty window of a pushed input is excused only if another input has the metric, since a rate takes [a clean restart for one step](../../docs/guarantees.md#what-no-design-can-see).

**What failed.** At first a drop spared the metrics that a page or a gauge had. That missed a name that is on a page, and is also pushed for the first time in the lost datagram. No rule can tell that from a drop of other metrics, so the wider loss was chosen.

**Test.** `LostSamplesTest.aMetricThatWasNeverHeardMayHaveBeenInDroppedDatagrams`, `aMetricThatWasNeverHeardMayHaveBeenPushedDuringARestart`, `aMetricThatIsPushedToOneInputMayHaveBeenInAnothersDroppedDatagrams` and `aPagesMetricMayAlsoHaveBeenInDroppedDatagrams`. The first once demanded that a page's rate outlast a drop, and now demands that of one which names the page's `job`.

**Cost.** After one drop, a server is missing for a whole window from every query that cannot rule out the pushed input by its labels or [its `metrics`](bug-2470-a-drop-empties-pages-windows.md). After any restart, it is missing from windows of metrics that it lacks.
