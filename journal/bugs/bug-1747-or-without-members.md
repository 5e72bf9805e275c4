# Bug 1747: `a or b` did not fire while `b` had no members

Found by an independent test of pages.

**How it showed.** `max(cpu) > 90 or max(gpu) > 90` was unknown once the GPU servers were retired, with a CPU still at 95.

**Cause.** `AnswerAssembler` left an alert of gauges undecided if any term had no members, so that an empty sum could not fire it.

**Fix.** That now applies only if the formula can have no result without the empty terms. Such an alert can fire, but is still never clear, since a name may be misspelt.

**Test.** `or-with-an-empty-side.test`.

**Cost.** None.
