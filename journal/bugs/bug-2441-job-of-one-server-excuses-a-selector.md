# Bug 2441: `job!=` still took out the servers that it spared, in a mixed fleet

Found by an independent test of the fix of [bug 2341](bug-2341-maintenance-selector-of-a-series-label.md), with real processes.

**How it showed.** One server at another site had `job` as a label of its own. `{site="a", job!="db"}` was then accepted, and took out a server whose only input had the job `db`.

**Cause.** The selector was refused only if no server at all had the label.

**Fix.** It is also refused if it tests `job`, and takes a server that has inputs and no `job` of its own.
Other labels are left alone, since `canary!="true"` must take the servers that lack `canary`.

**Test.** `MembershipTest.aMaintenanceSelectorMayNotPassAServerByAJobThatItLeavesToItsInputs`.

**Cost.** The check runs no regular expression of another label, so it can refuse for a server that one would have left out. Adding `job!=""` passes it.
