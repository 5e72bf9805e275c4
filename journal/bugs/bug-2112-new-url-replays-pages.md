# Bug 2112: a change of Alertmanager's URL paged every ended page again

Found by an independent test of the fixes of pages.

**How it showed.** Twenty resolved pages fired again when the coordinator restarted with another name for its Alertmanager.

**Cause.** Since the fix of bug 1766, each end that a URL had not taken was preceded by its start.

**Fix.** A page that ended before the coordinator started is started only if no Alertmanager has taken its end.

**Test.** `MirrorTest.aCoordinatorThatHasRestartedSendsOnlyTheEndsThatNobodyHasDelivered`. That fix had changed this test to demand the fault.

**Cost.** If one of several Alertmanagers was down for a page's whole life, and every coordinator has restarted since, only the others tell of that page.
