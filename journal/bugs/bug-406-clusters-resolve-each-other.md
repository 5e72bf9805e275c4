# Bug 406: two clusters resolved each other's pages

Found by the review of alerts and clients that examined bbc28c73.

**How it showed.** One cluster had the labels `monitor=leeway`, and another `monitor=leeway,env=staging`. The first resolved the second's pages every 15 s.

**The cause.** Alertmanager's filter matches any alert that has the labels, and a page with more labels was taken for one of the cluster's own from before a change.

**The fix.** Every alert has the annotation `cluster_labels`, and a cluster ignores the alerts that have another's.

**The test.** `PageDeliveryTest`.

**The cost.** One more annotation. An alert without it, from an earlier release, is judged by its labels as before, so that an upgrade leaves no page behind.

**The attack.** The reported case no longer shows the bug with a real Alertmanager. A review found no other route, except that the cluster with more labels is protected only once it has been upgraded itself.
