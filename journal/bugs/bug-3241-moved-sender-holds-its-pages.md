# Bug 3241: a sender that is replaced on another server holds its pages for a day

**How it showed.** With real agents, a pod at 500 was replaced by one at 5 on another server. The pages of `max`, `sum`, `avg by (app)`, `max by (pod)` and `depth > 100` all stayed open, beside answers that were bounded and well. A replacement on the same server ended them all.

**Cause.** An agent judges [a successor](../forgotten-senders.md) by its own series. Reports do not say when a series is new, so a coordinator cannot tell a move from a death.

**The fix.** Coordinators [count the senders of the page's group](../forgotten-senders.md#a-successor-on-another-server), on the members that have its job.

**Test.** `PagesOutlastSendersTest.aNewerSeriesOnAnotherServerSucceedsTheSender`, the two tests that follow it, and `RandomSendersTest`.
