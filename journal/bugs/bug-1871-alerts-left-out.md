# Bug 1871: Prometheus's API left out firing alerts

Found by an independent test of the clients.

**How it showed.** Three coordinators listed 2, 6 and 4 of six alerts.

**Cause.** Alerts that other coordinators answer were skipped.

**Fix.** The endpoint first has all alerts answered, as the console's does.

**Test.** `LargeClusterTest.everyCoordinatorListsEveryRuleToPrometheussClients`.

**Cost.** A coordinator that is polled so answers every alert.
