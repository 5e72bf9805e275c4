# Bug 3682: a page without a row was forgotten if every coordinator restarted

With real processes and a real Alertmanager, all three coordinators were restarted 38 s into an outage of 57 s. The pages whose trouble could still be seen went on.
The others expired 60 s after the catalog's return, whether their trouble had ended or their server had died in it. Without the restarts, the former ended within 2 s and the latter stayed.

**Cause.** Such a page was only in the coordinators' memory and in Alertmanager.

**The fix.** A coordinator saves these pages in its `state_dir` before it sends them (`PagesFile`). Its next run takes each for a firing that is still to be written, so it gets its row and ends by the usual path.
It does so only at the alert's first confirmed answer (`SavedPages`), since the catalog can only then tell that others have recorded and ended the page meanwhile. The catalog keeps ends for a day, and the file expires after as long.

In one run of real processes, a page opened with the catalog down, and its agent and the only coordinator were then killed. It was still in Alertmanager 95 s after the coordinator and the catalog had returned, and ended 6 s after its agent was started again.

**The option not built.** A coordinator could adopt the pages that it reads back from Alertmanager. Those lack the list of the excused, and a page that another cluster sent, or that a restore dropped on purpose, would get a row too.

**Cost.** One file is written and synced whenever the set of such pages changes, off the coordinator's thread. There is none while the catalog takes writes.

**Tests.** Three of `PagesWithoutRowsTest`, `PagesFileTest`, and `PageDeliveryTest.aPageThatTheCatalogLacksOutlastsItsCoordinator`.
