# Bug 1807: a StatsD window went on over a restart or a known loss

**Partly open.** A lost StatsD datagram or OTLP request can leave a window bounded, if it had the first pushed sample of a metric that a page or a gauge also has. Give each input its own `job`, and name that in the query.

Found by an independent test of the agent's inputs.

**How it showed.** An increase of 51 was bounded at 1 if the agent did not know the counter's name.

**Cause.** An empty window trusted the checkpoint's list of metrics, and a drop ended only the windows of known metrics.

**Fix.** A drop or a lost request is a `Loss` of every metric that no input has had. Across a restart, an empty window of a pushed input is excused only if another input has the metric. A drop also ends the windows of what is pushed to any other input.

**What failed.** A name that is on a page, and is also pushed for the first time in the lost datagram, is still missed. Making a drop a loss of every metric mends that. But one drop then empties every window of the server, and `aMetricThatWasNeverHeardMayHaveBeenInDroppedDatagrams` fails. That test and the marked one show the agent the same history, so no rule passes both. By the same rule no rate would outlast a restart on a server with a pushed input.

**Test.** `LostSamplesTest.aMetricThatWasNeverHeardMayHaveBeenInDroppedDatagrams` and `aMetricThatWasNeverHeardMayHaveBeenPushedDuringARestart`, and `aMetricThatIsPushedToOneInputMayHaveBeenInAnothersDroppedDatagrams`. `aPagesMetricMayAlsoHaveBeenInDroppedDatagrams` is expected to fail.

**Cost.** After a drop or any restart, a server with a pushed input is missing from windows of metrics that it lacks.
