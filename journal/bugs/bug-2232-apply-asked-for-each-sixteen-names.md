# Bug 2232: an apply that changed nothing took over a minute

**Mended.** [Profiles](../profiles.md) replaced the questions, so `apply` asks none for its readers. The rest of this entry tells of the earlier fix.

Shown on real processes by an independent test of the fix of [bug 1855](bug-1855-recorded-name-hides-series.md). With 400 recorded names it took 53 s, and 99 s while a server was dead.

**Cause.** It asked the fleet about 16 names at a time, and each question took a beat or two.

**Fix.** One question covers all the names with a colon.

**Test.** `ApplyRulesTest.oneQuestionCoversAllRecordedNamesWithAColon`. `oneQuestionCoversManyRecordedNamesWithNoColon` is expected to fail.

**Cost.** Names with no colon are still asked for 16 at a time.

**Test today.** `ApplyRulesTest.noQuestionIsAskedOfRecordedNames`.
