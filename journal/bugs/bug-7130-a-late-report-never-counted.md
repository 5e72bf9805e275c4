# Bug 7130: a late report never counted, so a tolerant alert did not page

Found by an independent test of the speed-ups, with real processes and a proxy that held one agent's reports. No release had it.

**How it showed.** One of three servers was dead. Another had the value 9, and each of its reports came 0.6 s after the beat. `max(x) > 5 for 6s tolerate 2 missing every 900ms` stayed clear, and opened no page.
So did the same alert without `every`, if the reports came after 1.7 s. With no dead server, or with the last release, both paged.

**Cause.** [`Improvements`](../less-work-for-an-answer.md) put off the answer that had the late report, until 1.2 s after the beat or for 400 ms. By then the query had been answered for a later instant,
and answers never go back in time. So the report was dropped at every beat.

**Fix.** An alert does not wait once a later instant is for it, whether that is for `every` or for a fresh read. Whatever still waits 100 ms before the next beat is answered then, and from then on no alert waits.

**What it costs.** Evidence that comes over 1.7 s after its beat has an alert answered again for each partial, as it had before `Improvements`.

**Tests.** `TricklingReportsTest` has one for each case, and both failed without the fix.
