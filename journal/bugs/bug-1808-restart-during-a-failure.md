# Bug 1808: a restart during an exporter's failure turned a widened sum into a bounded half

Found by an independent test of the agent's inputs.

**How it showed.** While a page said `jmx_scrape_error 1`, a restart or a reload gave 100 for 200.

**Cause.** The new input knew no healthy page, and guessed the exporter's metrics from its flag's prefix.

**Fix.** An input takes over the notes of the one that it replaces (`InputNotes`), which are in the checkpoint even after a crash. A flag that has never worked also owns what `metrics` lists, and the JMX exporter's owns any metric. So does that of an unfamiliar exporter whose page has only its own metrics.

**Test.** `ExporterHealthTest.whatAHealthyPageHadIsStillAwaitedAfterA` and `anExporterThatHasNeverWorkedMayOwnMetricsOfOtherNames`.

**Cost.** A restart no longer makes an agent forget the series of a collector that goes on failing.
