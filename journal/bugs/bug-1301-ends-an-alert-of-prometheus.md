# Bug 1301: a cluster ended an alert that Prometheus had sent

Found by a test of the clients and connectors, with a real Prometheus and Alertmanager.

**How it showed.** Prometheus had the same external label as the cluster's `--alert-labels`, and a rule on `leeway_query_lo`, so its alert had the label `query` too. The receiver was told that it was resolved while it was firing, once a minute.

**Cause.** An alert without the annotation `cluster_labels` was taken for one of an earlier release of the same cluster.

**Fix.** An alert with a `generatorURL` is another program's. Prometheus gives one to each of its alerts, and no release of Leeway does.

**Test.** `AlertmanagerClientTest.anAlertOfPrometheusIsNotTakenForOneOfAnEarlierRelease`.

**Cost.** None. An alert that someone posts with this cluster's labels, the id of one of its alerts as `query`, and neither of those marks still looks just like an earlier release's.

**The first case again.** The receiver was told of one firing and of no end.

**Test today.** [Pages](../pages.md) have replaced episodes and their tests. The nearest is `PageDeliveryTest.aClusterEndsNoPageOfOneThatHasItsLabelsAndMore`.
