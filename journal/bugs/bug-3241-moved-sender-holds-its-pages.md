# Bug 3241: a sender that is replaced on another server holds its pages for a day

**Open.** A StatsD or OTLP sender that is at fault when a deploy replaces it on another server holds its pages for a day, aggregates' too. Run `leeway source forget ID` for each server that the page names.

**How it showed.** With real agents, a pod at 500 was replaced by one at 5 on another server. The pages of `max`, `sum`, `avg by (app)`, `max by (pod)` and `depth > 100` all stayed open, beside answers that were bounded and well. A replacement on the same server ended them all.

**Cause.** An agent judges [a successor](../forgotten-senders.md) by its own series. Reports do not say when a series is new, so a coordinator cannot tell a move from a death.

**Why it stays.** To ask every member whether it has a newer series would cost a request to each of 60,000 servers for each held page. Reports and digests would have to carry the time of each term's newest sender. To end the page without that would bring back bug 2348.

**Test.** `PagesOutlastSendersTest.aNewerSeriesOnAnotherServerSucceedsTheSender` is expected to fail.
