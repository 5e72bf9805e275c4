# Bug 5106: a deleted trial query stayed in a rule's window

**Found by** an independent test of windows.

**Symptom.** A rule's printed query was put again with another metric, and deleted. The rule's peak was then bounded at the other metric's sum, and paged.

**Cause.** The last put decided what a name stands for.

**Mend.** A rule comes before any query that was put directly, which has no value while it disagrees. Letting the oldest reader decide was not tried, since a forgotten copy would then hold up every edit.

**Cost.** None. Among rules, and among direct queries, the last put still decides.

**Test.** `WindowEditsTest.aQueryThatIsPutDirectlyLeavesNothingInARulesName`.
