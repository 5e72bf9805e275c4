# Bug 2101: after a crash, an ended page was started again

Found by an independent record of clients under faults.

**How it showed.** The coordinators died just after Alertmanager had taken an end. The page came back 6 to 8 s later, for 0.5 s. In another recorded run, 36 pages came back for 1 s soon after one coordinator had been killed. That was not traced, but fits this cause.

**Cause.** The catalog recorded a post before its missed starts were sent. So an unsettled post did not show that the page had been started.

**Fix.** Missed starts go first. A coordinator starts no page whose end has been posted to the same Alertmanager. A post's id says where it went. At first any post or delivery counted, so after a restart a second Alertmanager could miss a page.

**Test.** `MirrorTest.aCoordinatorThatHasRestartedStartsNoPageWhoseEndMayHaveArrived` and `MirrorTest.aPageIsNotStartedWhileAnotherCoordinatorPostsItsEnd`. With two: `MirrorTest.afterARestartASecondAlertmanagerGetsAnEndedPageThatOnlyTheFirstHasHad`.

**Cost.** One confirmation of the catalog for each batch of missed starts.
