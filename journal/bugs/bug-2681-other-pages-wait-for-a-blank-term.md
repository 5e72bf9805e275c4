# Bug 2681: a recovered server keeps some pages while another part of the rule has no server left

**Open.** While all the servers of one part of a rule are dead, as in `... or absent(req{pool="db"})`, a recovered server keeps its page if its own part has `sum by (instance)`, `topk`, `scalar` or a replaced `instance`, or the parts are joined by `or on`. In place of `sum by (instance)`, write `sum without`.

Found by an independent test of the fix of [bug 2611](bug-2611-page-waits-for-a-blank-term.md), with real processes.

**How it showed.** A server paged under 17 rules, the only server of another pool died, and the first recovered. Twelve pages ended, and those five were still open 10 s later, in two runs of two. They stayed at commit `0414671e9` too.

**Cause.** `AlertDeciders.mayHaveReported` reads only a term's plain list of series, and takes any other part to have every server. The case of `or on` was not traced.

**Test.** `PagesEndOnEvidenceTest.aRecoveredServersSumEndsItsPageThoughAnotherPartOfItsRuleHasNoServerLeft` is expected to fail.
