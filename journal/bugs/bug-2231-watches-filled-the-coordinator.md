# Bug 2231: the watches of recorded names filled the coordinator

**Mended.** [Profiles](../profiles.md) replaced the watches, so a recorded name takes no term. The rest of this entry tells of the earlier fix.

Shown on real processes by an independent test of the fix of [bug 1855](bug-1855-recorded-name-hides-series.md). With 60,000 expected servers, 600 rules of one site each and their alerts took 1,054 MB, where 524638c4 took 18 MB. Ten alerts were refused.

**Cause.** Each name was a term of the whole fleet.

**Fix.** Names with a colon share one term, which lists the servers' names that have a colon.

**Test.** `RecordedRulesTest.namesWithAColonShareOneWatch`, and `recorded-names.test`. `namesWithNoColonShareOneWatch` is expected to fail.

**Cost.** Agents renew that list every 5 s and at each new name, and one with over 500 such names gives none. A name with no colon still takes a term of its own, which is 1.8 MB at that size.

**Test today.** `ManyNamesTest` and `recorded-names.test`, whose readers open no term for their names.
