# Bug 2461: applying again did not restart a reader that a dead server had stopped

An alert now fires without the last holders of a fallback if it holds both with them as they last reported and with them gone, which is the rule for a short group. It stays unknown if they left no last report, as the rule for tolerances says.

A reader now goes by its [fallback](../profiles.md#recorded-names) without a new apply. The rest of this entry tells of the earlier fix.

Shown on real processes by an independent test of the fix of [bug 1855](bug-1855-recorded-name-hides-series.md).

**How it showed.** A server began to give a recorded name, and was switched off. Its readers stayed `ambiguous_series`, named no server, and missed a real breach. `leeway apply` found nothing to change.

**Cause.** Coordinators remember the name while the server is missing, but `apply` asked only the servers.

**Fix.** If a server is missing from its question, `apply` reads one answer of each reader. The names of a stopped one count as given by servers, unless a living server's series explain it.

The reader then names that server, and fires if its condition holds whatever that server has. The recorded expression keeps its tolerance, so its own groups fire and clear. But no tolerance covers the last holder of a term, which may add any value to a sum of them.

**What was rejected.** Letting a tolerant reader forget the server. Nearly every rule has a tolerance, so that would undo the earlier fix.

**Tests.** `ApplyRulesTest.aReaderThatADeadServersSeriesHaveStoppedComesToReadThem`, `tolerance-of-a-fallback.test` and `QueryScriptsTest.aReaderFiresWithoutTheOnlyServerThatGaveItsName`. `aSumOfARecordFiresWithoutTheOnlyServerThatGaveItsName` is expected to fail.

**Cost.** One watch of up to 10 s for each `apply` while a server is missing. An answer does not say which name stopped it, so all the names of such a reader are then read from servers too, but for [those of running readers](bug-2530-unchanged-apply-ended-pages.md).

**Test today.** `recorded-name-fallback.test`, `firing-without-a-fallback.test` and `QueryScriptsTest.aSumOfARecordFiresWithoutTheOnlyServerThatGaveItsName`.
