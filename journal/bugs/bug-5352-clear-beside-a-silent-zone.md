# Bug 5352: an alert was clear while a zone with new servers was cut off

Found by an independent test of agents and relays. Two servers started in a zone that was cut off. The sum was widened to [20, 120] for a true 210, and `sum(load) > 150` was clear on `all`.

**Cause.** A silent zone counts as its known members, each in its range. Once it is known to have no relay, nothing doubted that.

**Fix of the alert.** A condition never fails over all while some of its members' zone is silent (`Condition.of`). A tolerance can still clear it, on `reported`.

Doubting every alert whose selector the zone's pins allow was dropped. Few labels are pinned, so one dead site would have made nearly all of a fleet's alerts unknown, with bounded answers.

**Cost.** A declared range no longer clears an alert that has no tolerance while a zone of its members is silent.

**Test.** `LateListTest.noAlertIsClearOverAllWhileAZoneOfItsMembersIsCutOff`.

**Still open.** The interval leaves the new servers out, as in [bug 1612](bug-1612-widened-answer-leaves-out-a-new-server.md), and `LateListTest.noIntervalLeavesItOut` is expected to fail. No third attempt was made. `Result.withUnreadInputs` already opens an answer's ends as it is delivered, and keeps its `reported` and its use. The same could be done for an unheard zone, with new rules for `OwnRanges`, `Usable` and the audit's `the_missing_cost_their_own_range`.
