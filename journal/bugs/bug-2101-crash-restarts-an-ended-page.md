# Bug 2101: after a crash, an ended page was started again

Found by an independent record of clients under faults.

**How it showed.** The coordinators died just after Alertmanager had taken an end. The page came back 6 to 8 s later, for 0.5 s.

**Cause.** The catalog recorded a post before its missed starts were sent. So an unsettled post did not show that the page had been started.

**Fix.** Missed starts go first. A coordinator starts no page from before its own start whose end has been posted.

**Test.** `MirrorTest.aCoordinatorThatHasRestartedStartsNoPageWhoseEndMayHaveArrived`.

**Cost.** One confirmation of the catalog for each batch of missed starts.
