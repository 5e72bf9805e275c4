# Bug 1610: just after a restart of everything, bounded answers were of an exporter's previous page

Found by a check of a record of clients' requests.

**How it showed.** 49 intervals missed the recorder's truth, and 13 of them were bounded.

**Cause.** Very likely [bug 1801](bug-1801-page-held-back.md), since agents are unsure of the time after such a restart. The recorder's seed has not been run again.

**Fix.** That of bug 1801.

**Test.** Those of bug 1801.
