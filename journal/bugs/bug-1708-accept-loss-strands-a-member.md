# Bug 1708: `accept-loss` on two emptied members stranded one for good

Shown on real processes by an independent test of the operator's tools.

**Cause.** The second member skipped epochs again, and so had promised more than its leader's epoch. ZooKeeper then refuses that leader for ever.

**Fix.** A leader that such a member calls takes on its promise and holds an election. That covers any way of getting there, which a better guess at who has skipped would not.

**Test.** `MembershipTest.aMemberThatPromisedMoreThanItsLeaderStillJoins`.

**Cost.** One more election, which counts as another loss.
