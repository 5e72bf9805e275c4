# Bug 1779: a wide recovery during an outage left pages firing

Found by an independent test of alerts and pages.

**How it showed.** Of 1,800 pages with long annotations, 852 never ended after a restart.

**Cause.** The oldest ends beyond 4 MB were dropped, delivered or not, and each was charged its query's annotations.

**Fix.** Annotations are charged once. Beyond 4 MB only ends that some Alertmanager has taken are dropped. The others have 16 MB, which is more than all open pages take.

**Test.** `PagesTest.everyUndeliveredEndOfAWideRecoveryIsKept`.

**Cost.** The catalog can be 12 MB larger while ends are not delivered.
