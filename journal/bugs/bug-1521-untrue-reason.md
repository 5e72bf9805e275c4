# Bug 1521: an answer gave an untrue reason

Found by [the audit](../check-of-the-release.md), at seed 18004.

**How it showed.** In a failover or an overload, old queries said `warming_up` for up to three beats, of a zone that was only late.

**Cause.** A digest that had no tally of a term was taken to show that the term was new. But the relay of a slow zone leaves out the tallies that late reports will change, and a plan may be late too.

**Fix.** Such members are warming up only for 4 s after the term's first query was put. After that the reason is `zone_silent`. The coordinator that answers decides this, so it holds of an older peer's zones too. They still keep a tolerant alert with no other series from being clear.

**What failed.** An earlier fix covered only a session's first instant. Killing relays and coordinators at 16 phases of a beat, with delays and losses, did not show the bug. Nor did withholding a session's first plan, for which the relay waits.

**Test.** `FirstAnswersAfterAChangeTest.anOldQueryBlamesAZoneWhoseServersAreSlow`.

**Cost.** A new group of an old query, or a query that resumes, can say `zone_silent` for a beat while its plan is on its way.
