# Bug 3200: one cluster ended the pages of another

Found by an independent test of [reading Alertmanager back](../reading-alertmanager-back.md), with real processes. No release had it.

**How it showed.** Two clusters shared an Alertmanager. One had the default labels, and the other added `env="staging"`. Once staging had been down for a minute, the first resolved its page, though the disk was still full.

**Cause.** A page with no row was taken for the cluster's own if it had the cluster's labels and linked to its console. The API is on loopback by default, so both consoles were `http://127.0.0.1:7400`. Two clusters with the same names of services would have done the same.

**Fix.** A page's link also has a hash of its cluster's labels, as `?cluster=`, and only a page with this cluster's hash is ended. An earlier build's pages have none, and are left to lapse. Clusters with the same labels and the same address still cannot be told apart, and the manual has always asked for different labels.

**Not chosen.** An annotation would show in most notifications. The catalog's founding changes with a restore, which is when such pages arise. To end nothing at a loopback address would have left the shared names.

**Test.** `MirrorTest.anAbandonedPageIsLeftAloneIfItsClusterHasMoreLabels`.
