# Bug 2751: a rolling deploy that mended errors left the old process's pages open

Found by an independent test of the connectors, with real processes. The fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md) brought it in.

**How it showed.** A new OTLP process of a job started, and then the old one stopped, of which `rate(errs_total[8s]) > 1` held. The new one had no errors, and so no such series. The old one's pages stayed open, as they would have for a day.

**Cause.** The old process's next push erased the note that another had started, and the condition saw no newer series. A process that started after the old one was forgotten ended no doubt either.

**Fix.** `Succession` takes a process of the job for a successor if it did not run beside the sender and then started, at any time. A forgotten sender leaves no doubt if a successor started during its fault or shortly before, and was not forgotten first. One that starts later ends the doubt after the condition's window and `forget_after`.

**What was rejected.** To count a successor as a newer series of the condition. That would end the doubts about other jobs' senders too.

**Test.** `SuccessionTest`, of which five such cases failed before. With real processes the three pages ended.

**Cost.** A healthy worker that joins the job during a fault, or restarts under a new id, is taken for a successor. One that starts before the sender has pushed for ten seconds is taken for a sibling.
