# Bugs 5154 and 5503: each page cost as much as all the silent servers

Found by independent tests of the operator's tools and of mass events. With 3,000 servers silent, 4,500 new pages hung every coordinator (5154). With 20,000 dead and 450 pages open, nothing at all was posted, and `leeway_alertmanager_up` stayed 1 (5503).

**Cause.** A review sorted a new list of the excused for each group, and compared lists by their contents. A long list left room for one row in a write. A sender sorted all the missing for each page at each look,
and posted nothing once a look took longer than its rows stay current.

**Fix.** Lists are compared by a digest. What an answer leaves of a list, and whom a list leaves to wait for, are worked out once for all the pages and queries that share them (`Excusable`, `MissingMembers.besides`). A write counts its lists apart from its rows.
After a slow look a sender reads again only which pages are open, and posts those. One that has made no progress for 45 s reports that as a problem.

**A failed attempt.** The results were first kept in concurrent maps, which the core may not use.

**Cost.** Each distinct term still walks its own missing members once a beat. The second reading, the 45 s and the use of the shared results by `PageFacts` have no test of their own.

**Test.** `ManySilentServersTest`.
