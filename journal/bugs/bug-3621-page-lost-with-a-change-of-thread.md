# Bug 3621: a page without a row was lost when its alert changed threads

An alert fires while the catalog is out of reach, and pages without its row. Its evaluator then falls three beats behind, so the coordinator's own thread takes the alert back, and later hands it over again.
At each step the thread that gave the alert up forgot its firings. If the trouble had passed meanwhile, the page vanished, and was never recorded. The manual says that without the catalog no page ends.

**Cause.** A coordinator goes on answering an alert until its firings are written. [Threads](../threads.md) did not follow that rule among themselves.

**Mend.** They do. The coordinator's thread hands over no alert with an unwritten firing. An evaluator cannot be asked, since it is behind, so it goes on following such an alert by itself, and its answers are dropped.
An evaluator that is dismissed forgets its firings, as a coordinator that restarts does.

**Test.** `EvaluatorsTest.aPageWithoutARowOutlastsItsAlertsChangesOfThread`, in both directions. It was found by reading. Its first version passed in one direction without the mend, because the evaluator woke soon enough to see the firing itself.
