# Bug 2750: one series in doubt kept other servers' pages open

Found by an independent test of the connectors, with real processes. The fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md) made it common.

**How it showed.** One server's StatsD sender died while `depth > 100` held of it. Two other servers recovered, and their pages stayed open for as long as that doubt, which is a day. Neither retirement nor maintenance ended them. A series at an exact tie, as 3 / 10 is in `used / size > 0.3`, did the same.

**Cause.** An alert on each series lists only those that may hold. If none of them had a value, the whole answer was unavailable, and dropped what it knew of the other series.

**Fix.** The series that such an alert does not list count towards its status, as they already did while a server was missing.

**Test.** `pages-end-beside-a-doubt.test`, which failed before. With real processes, the two servers' pages ended and the dead sender's stayed.

**Cost.** Such an answer is now widened, where it was unavailable. Its alert is still unknown.
