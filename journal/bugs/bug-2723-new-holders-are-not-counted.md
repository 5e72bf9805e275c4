# Bug 2723: a tolerance covers new servers that have most of the series

**Mended** by [one rule for tolerances](../one-rule-for-tolerances.md). A new server is a holder by its profile, or by its filling window until the profile is known. Its marked test passes unmarked. What follows tells how it was found.

Found in the simulation by the author of the fix of [bug 2691](bug-2691-rare-series-still-often-unusable.md). The code before that fix does the same.

**How it showed.** Twelve of 42 servers had a metric. Eight more started with it, and a beat later eight old ones were retired. With `tolerate 30% missing`, a sum over a window was usable with four of its twelve servers for five beats. The answer named the missing, and its interval was true.

**Cause.** `Holders` knows a missing holder by a count that falls as it goes missing, or by its relay's record. A new server has neither.

**Failed attempt.** Each new server was treated as one that [fell silent before the query was put](bug-2030-holders-that-were-never-seen.md), so that its relay was asked about it. The replies did not count servers that were warming up as holders, so the sum stayed usable.
And the joining made the query unusable until those replies came.

**What was rejected.** Blaming any server that is warming up when holders leave. A large fleet always has some, so scaling a service down would leave its queries unusable for a whole window.

**Test.** `RecordedHoldersTest.serversThatJoinedBeforeMostHoldersLeftAreMissed` is expected to fail.
