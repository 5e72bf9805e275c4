# Bug 1612: a widened answer leaves out a server that has just started

**Mended** with [bug 5352](bug-5352-clear-beside-a-silent-zone.md#the-interval). The rest of this entry tells why it was first left as an assumption.

Found by the bench. The cause and the fix are those of [bug 1611](bug-1611-late-list-is-not-awaited.md).

**Why the rest stays.** A zone that is cut off sends the same, nothing, whether it has gained no server or a thousand. So a sum that allowed for them would be open whenever any zone is silent,
against the promise that a missing member costs its own range and no more.

The promise cannot be kept for late zones alone either: every zone of a coordinator that dies is late for up to three beats, so each failover would open every sum.

**An attempt that was not kept.** An answer that already missed a late zone's members had both its ends opened, and kept `reported`. `noIntervalLeavesItOut` then passed, and so did `MissingMembersTest`, `ScenariosTest` and ten seeds of the simulation.
It did not cover groups, answers that miss nobody, or a zone that is known to have no relay. It breaks the promise above at each failover, and the audit, which checks that promise, was not run on it. It is the place to start if that promise may be given up.

**A second attempt failed the audit.** It opened both ends of every answer and group to which a late zone could add a member, and kept `reported`. `noIntervalLeavesItOut` passed.
But in `testing/audit/run --seed 1 --only drills`, 182 of 2,531 sums broke `the_missing_cost_their_own_range`. Three other checks failed too and were not traced, and so did one test of `LateListTest`. It still left out zones that have no relay.

**The bench's judge** had been eased for this bug, and excused a new server wherever an answer's unnamed missing might have covered its site. It now excuses only the zones that a widened answer names
(`ZoneSites`, `LivingJudgeTest.aNewServerMayBeLeftOutOnlyIfItsZoneIsNamedAsUnheard`). A second reader saw that this had dropped the demand that the rest of the site be missing, and restored it with its `UnnamedZonesTest`. The run of seed 44012 cannot be judged again, since its answers named no zones.

**Test.** `LateListTest.aWidenedAnswerThatLacksItNamesItsZone`. `noIntervalLeavesItOut` shows the mend.
