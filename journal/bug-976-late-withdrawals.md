# Bug 976: a Python watch that is short of a processor withdraws answers late

**How it showed.** In the audit's storm of seed 9205, at 5e2392cb, 43 bounded answers of 27,696 stood for up to 217 ms after they had expired, where the audit allows 100 ms. The attacks of seed 9204 had 112 late answers, by up to 317 ms.
Each cluster had four cores for all its processes. Earlier runs failed alike, from seed 44 on.

**The likely cause** is a wait for a processor, as [the trace of seed 9101](audit-late-withdrawals.md) found. In seed 9205 the client handed over 123 events in 4 ms, and then nothing for over 0.1 s, and a plain watcher had gaps of 86 ms.
`Watch` also takes queries in turn, so a withdrawal waits behind other queries' fresh answers. No answer was handed over after it had expired.

**Open.** No fix has been tried, and there is no test, since no deterministic case is known. To put withdrawals first would shorten the delay, but no client can act while it does not run.
