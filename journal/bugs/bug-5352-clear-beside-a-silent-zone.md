# Bug 5352: an alert was clear while a zone with new servers was cut off

Found by an independent test of agents and relays. Two servers started in a zone that was cut off. The sum was widened to [20, 120] for a true 210, and `sum(load) > 150` was clear on `all`.

**Cause.** A silent zone counts as its known members, each in its range. Once it is known to have no relay, nothing doubted that.

**Fix of the alert.** A condition never fails over all while some of its members' zone is silent (`Condition.of`). A tolerance can still clear it, on `reported`.

Doubting every alert whose selector the zone's pins allow was dropped. Few labels are pinned, so one dead site would have made nearly all of a fleet's alerts unknown, with bounded answers.

**Cost.** A declared range no longer clears an alert that has no tolerance while a zone of its members is silent.

**Test.** `LateListTest.noAlertIsClearOverAllWhileAZoneOfItsMembersIsCutOff`.

## The interval

It still left the new servers out, as in [bug 1612](bug-1612-widened-answer-leaves-out-a-new-server.md), and an alert on a low sum could fire. Two earlier attempts opened both ends of finished answers. They lost a sum's lower end at each failover,
did not reach a zone that has no relay, and could not tell which firings were still certain.

**Fix.** The term is opened, and not the answer. Once evidence is due, a term that has members in an uncovered zone gains any number of servers, each from its metric's minimum upwards (`MissingValues.addUnknownServers`). A server's own limit can be above the
declared maximum, so that end is open. Interval arithmetic does the rest: `sum(load) > 500` still fires on `all`, `sum(load) < 5000` is unknown, and `act_on` falls back to `reported`. A term that names its members by their ids gains none.
An answer that has no member in a zone which is only late has both ends opened afterwards, and keeps what it had as `reported` (`Result.withUnknownMembers`). A beat at which every zone is heard does no new work.

**What is assumed.** Once a zone is known to have no relay, it is taken to gain no first member of a query. Such a query stays bounded, and its firings stand while the zone is late too. Otherwise one dead site would stop every query that its pins do not rule out.

**Cost.** While a zone of its members is silent, a sum, a mean, a `max` or a quantile has no upper end, and no `within_bound`. An alert with no tolerance that new servers could end, such as one on a mean, is unknown.
A first version answered each such query again at every late partial, which `LatePartialsTest` caught. It also opened the values of ranked servers beside a late zone, which failed `Usable` in seed 43. [Three checks changed](../changed-checks.md).

**Tests.** In `LateListTest`, `noIntervalLeavesItOut`, `anIntervalHoldsTheServersThatStartInAZoneThatIsCutOff`, `anAlertFiresOverAllOnlyIfNoNewServerCouldEndIt` and `aLateZoneOpensASumThatHasNoMemberThereAndLeavesItUsable`.
