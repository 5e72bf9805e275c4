# Bug 2073: one token's plans stopped everyone's `apply`

Found by an independent check of a record against the promises.

**How it showed.** A token began 200 plans a second, and an admin's `apply --prune` gave up.

**Cause.** Since the fix for bug 1853, each plan ends all earlier ones.

**Fix.** Plans are spaced out as in bug 2072, and each change that a command makes earns it another round. Ending only the same token's plans was rejected, since a rollback is often made with another token.

**Test.** `AccessTest.aTokenThatRepeatsOneWriteLeavesTimeForOthersToMakeTheirs`.

**Cost.** This fix alone could still starve a command that needs over a second to read the cluster and plan, which that of [bug 2113](bug-2113-writes-within-the-limit-starve.md) has mended.
