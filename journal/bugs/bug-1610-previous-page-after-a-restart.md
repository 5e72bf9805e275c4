# Bug 1610: just after a restart of everything, bounded answers were of an exporter's previous page

Found by a check of a record of clients' requests.

**How it showed.** 49 intervals missed the recorder's truth, and 13 of them were bounded.

**Cause.** Very likely [bug 1801](bug-1801-page-held-back.md), since agents are unsure of the time after such a restart.

**Fix.** That of bug 1801.

**Test.** Those of bug 1801. At 524638c42 the recorder ran its seed, 18104, and two that had shown the same earlier, 16201 and 16202. It found no breach in 544,800 answers. A seed fixes the faults and not their timing, so this does not prove the cause.
