# Bug 222: a notice could be about a replaced query

Found by the reviews of the limits that the documents admitted and of the promises on real processes that examined bbc28c73.

**How it showed.** By reading: a notice had no revision. After an id was put again, a coordinator whose catalog lagged could tell a client that the alert was certainly firing, by its old condition.

**The cause.** A notice does not wait for a confirmation of the queries, as an answer does, and nothing said which query it was about.

**The fix.** A notice has its query's `revision`. Both clients drop one that is older than the answer that they have shown.

**The tests.** `WatchTest` and `test_client.py`. The simulation's `TrueNotices` now holds each notice to its own revision, where any would do before.

**The cost.** One more field in the event, and in the clients' `Notice`. A true notice that crosses a change of the bound alone is dropped.

**The attack.** A review of both clients found no way past the rule. `WatchStreamsTest` still expected the event without its revision, and now demands it.
