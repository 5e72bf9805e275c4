# Bug 5407: two lists of names held up every other token's instant queries

**Found by** an independent test of the clients.

**Symptom.** With 180 queries of 990 groups, two tokens listed names. Each list took up to 15 s, and an autoscaler's poll waited for over 9 s.

**Cause.** A list made and hashed the labels of every series, which is over a dozen for each group. Two lists held both workers meanwhile.

**Mend.** Names are taken from one series of each group, and one of each name.

**Cost.** None. A list still reads every group, and no worker is kept for short jobs.

**Test.** `HistoryTest.theNamesOfManySeriesAreListedFromFewOfThem` checks that those series are few and have every label. Only the run on real processes shows the time.
