# Bug 1741: `a or b` of declared metrics dropped a group in which `a` fired

Found by an independent test of values and verdicts.

**How it showed.** `max by (site) (cpu_temp) > 90 or max by (site) (gpu_temp) > 90` was bounded and clear, while a site with no GPU was at 95.

**Cause.** `Certifier` left out a group whose servers had none of a required metric, as if the formula then had no result there.

**Fix.** `Formula.mayHaveResult` says whether a formula can have a result without some terms. A group is left out, or unavailable, only if it cannot. An empty sum on one side of `or` is no longer filled with 0.

**Test.** `or-with-an-empty-side.test`.

**Cost.** Such answers list more groups.
