# Bug 1807: a StatsD window went on over a restart or a known loss

**Partly open.** A lost StatsD datagram or OTLP request can leave a window bounded, if it had the first pushed sample of a metric that another input also has. Give each input its own `job`, and name that in the query.

Found by an independent test of the agent's inputs.

**How it showed.** An increase of 51 was bounded at 1 if the agent did not know the counter's name.

**Cause.** An empty window trusted the checkpoint's list of metrics, and a drop ended only the windows of known metrics.

**Fix.** A drop or a lost request is a `Loss` of every metric that no input has had. Across a restart, an empty window of a pushed input is excused only if another input has the metric. A name that is on a page and is also pushed for the first time in the lost datagram is still missed. To cover that would let one drop empty every window of the server.

**Test.** `LostSamplesTest.aMetricThatWasNeverHeardMayHaveBeenInDroppedDatagrams` and `aMetricThatWasNeverHeardMayHaveBeenPushedDuringARestart`.

**Cost.** After a drop or any restart, a server with a pushed input is missing from windows of metrics that it lacks.
