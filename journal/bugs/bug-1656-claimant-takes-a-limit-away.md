# Bug 1656: a dead server also costs the range of a claimant of its id

**Open.** A dead server also costs the range of a claimant of its id that the query does not select, so sums are wider than promised. Stop the claimant, or retire the dead server.

Found by the audit, at seed 18004. A record stands for every run of its id, and one with no key has no limit. No fix has been tried.

**Test.** `UncheckedRangeTest.aDeadServerKeepsItsLimitInAQueryThatDoesNotSelectItsClaimant` is expected to fail.
