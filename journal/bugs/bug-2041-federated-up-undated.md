# Bug 2041: a federated `up` lost its timestamps

Found by reading, in an independent test of the agent's inputs.

**How it showed.** In a test, `count_over_time(up[20s])` was 20 for four samples.

**Cause.** The page's `up` was copied to the agent's own feed by value alone.

**Fix.** Its timestamps are copied too.

**Test.** `ExporterHealthTest.aFederatedVerdictCountsOnceHoweverOftenItIsShown`.

**Cost.** A window over it must be longer than the federated server's scrape interval, as for its other series.
