# Bug 1866: a rule's own labels differed from Prometheus's

Found by an independent test of rule files.

**How it showed.** `--alert-labels` overwrote one, an empty one removed nothing, and `$labels.__name__` was empty.

**Cause.** The cluster's labels were added last, empty labels were dropped before they met the series', and answers do not name their metric.

**Fix.** A rule's label wins. An empty one is stored as a template that gives nothing, and the series' label makes way as `exported_`. `apply` writes the metric's name into the template. It warns if the result is not of one metric, and of a label `query`, which stays the rule's id.

**Test.** `ActiveAlertsTest.aRulesLabelWinsOverTheClustersAndAnEmptyOneRemovesTheSeries`, and `ApplyRulesTest.anEmptyLabelAndTheMetricsNameReachTheCluster`.

**Cost.** Such a page that is open during the upgrade gets new labels, and its old copy lasts until it expires.
