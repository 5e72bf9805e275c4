# Bug 5602: the history listed transitions that never happened

Found by an independent test of the console.

**How it showed.** With 2,000 queries, 198 of the latest 200 transitions were dated at the opening of the console. A higher limit made them go.

**Cause.** A coordinator records a query's state when it begins to answer it. The merge dropped such a record only if the one before it had been read too, which a limit or the span's start prevented.

**Mend.** `TransitionReader` also reads each listed query's last record from before the list. If repeats have taken the room of changes it reads further back, up to 40,004 records.

**Test.** `TimelineTest`.

**Cost.** Up to two more requests to each peer for each round of a read. The second looks through 35 days for the queries that have no record in the six hours before.
