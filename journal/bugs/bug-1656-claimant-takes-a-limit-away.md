# Bug 1656: a dead server also costs the range of a claimant of its id

A dead server also cost the range of a claimant of its id that the query did not select.

Found by the audit, at seed 18004. A record stands for every run of its id, and one with no key has no limit.

**Fix.** An agent whose token was refused for the id widens the record only in the terms that select it.

**Test.** `UncheckedRangeTest.aDeadServerKeepsItsLimitInAQueryThatDoesNotSelectItsClaimant`. Its query of the whole fleet now leaves out the claimant, of which the simulation's truth knows nothing.
