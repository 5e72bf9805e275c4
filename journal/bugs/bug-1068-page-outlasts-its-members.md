# Bug 1068: the page of a condition beside `absent` outlasted all its members

Found by a test of the fixes of alerts, with real processes.

**How it showed.** `sum(temp{site="b"}) > 100 or absent(temp{site="b"})` paged for a high sum. The site's servers were retired, and that page stayed beside the new one for the absence.

**Cause.** While a query lacks data none of its groups may be clear. A group that had gone was held to that even with no member left, since the answer was not unavailable.

**Fix.** Groups that are not listed can be clear once the query has no members.

**Test.** `absent-beside-a-condition.test`.

**Cost.** None.

**Attack.** The first case is mended. An independent test showed that `sum(temp{site="b"}) > 100 or absent(up{site="a"})` keeps its page when only site b is retired. It still has members, and is unknown as any alert is that has an aggregate over none, as [bug 1003](bug-1003-healthy-servers-blamed.md) tells.
