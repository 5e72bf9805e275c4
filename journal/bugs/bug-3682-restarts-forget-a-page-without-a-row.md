# Bug 3682: a page without a row is forgotten if every coordinator restarts

It is open. With real processes and a real Alertmanager, all three coordinators were restarted 38 s into an outage of 57 s. The pages whose trouble could still be seen went on.
The others expired 60 s after the catalog's return, whether their trouble had ended or their server had died in it. Without the restarts, the former ended within 2 s and the latter stayed.

**Cause.** Such a page is only in the coordinators' memory and in Alertmanager, and no row is made from what Alertmanager has.

**Options.** A coordinator could keep these pages in its `state_dir`, or adopt those that it reads back from Alertmanager. Nothing was built.

**Test.** `PagesWithoutRowsTest.soDoesItIfEveryCoordinatorHasRestarted`, which is expected to fail.
