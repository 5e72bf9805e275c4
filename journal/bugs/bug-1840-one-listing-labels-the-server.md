# Bug 1840: a label on one of a host's listings hid it from other queries

Found by an independent test of membership and clocks, with real processes.

**How it showed.** An expected host was listed for two exporters, one with `job: nginx`. `sum(raw{job="node"})` was bounded without it.

**Cause.** `TargetGroups.merge` emptied a label only if both listings had it.

**Fix.** A listing that lacks a label disagrees about it too.

**Test.** `TargetGroupsTest.aLabelThatOneOfAHostsListingsLacksIsEmpty`.

**Cost.** Until it enrols, such a host is missing from queries of every value of that label.
