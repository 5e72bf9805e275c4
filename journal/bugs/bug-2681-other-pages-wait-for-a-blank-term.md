# Bug 2681: a recovered server kept some pages while another part of the rule had no server left

Found by an independent test of the fix of [bug 2611](bug-2611-page-waits-for-a-blank-term.md), with real processes.

**How it showed.** A server paged under 17 rules, the only server of another pool died, and the first recovered. Twelve pages ended. Those with `sum by (instance)`, `topk`, `scalar`, a replaced `instance` or `or on` were still open 10 s later, in two runs of two. They stayed at commit `0414671e9` too.

**Cause.** That fix read only a term's plain list of series, and took any other part, or a term with no server left, to have every server. It also left out the groups that are listed with a value that fails.

**Fix.** `OwnGroups` evaluates each part of the rule that can give a server's group. A term to which only that server adds is read as it was reported, and any other over all its members. If no part can give the group, and its server is not missing, the condition certainly fails.

**Failed attempt.** The first version acted only where the tolerance left a group unknown. On real processes four pages stayed, since the tolerance cleared them but last values could not.

**Tests.** In `PagesEndOnEvidenceTest`, `aRecoveredServersSumEndsItsPageThoughAnotherPartOfItsRuleHasNoServerLeft` has six rules. `aServersPageStaysWhileTheServerThatItIsComparedWithIsDead` guards the other side.

**Cost.** Those parts are evaluated once more at each answer in which such a group is otherwise unknown.
