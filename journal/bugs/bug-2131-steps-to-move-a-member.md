# Bug 2131: the manual's steps to move a member stopped the catalog

Shown on real processes by an independent test of the operator's tools.

**Cause.** The manual said to add the host with `leeway keys hosts`, which replaces the list. Nor did it say that two restarts each take the majority away, for 2.5 and 5.2 s in that test.

**Fix.** The steps now say both. The pauses are the cost of the fix of bug 2011, and a host that takes over the old name needs no restart.

**Test.** None, since only the manual changed.
