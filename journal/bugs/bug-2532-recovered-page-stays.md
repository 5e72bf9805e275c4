# Bug 2532: a recovered server kept its page while another at fault was dead

Shown on real processes by an independent test of alerts.

**How it showed.** Two servers paged under `temp > 80 or absent(temp)`. One died and the other recovered, but both pages stayed until the dead one was retired. So did those of `unless on ()` and `and on ()`.

**Cause.** A server's report spoke for its own groups only in a formula of one term.

**Fix.** It does so through `and`, `or` and `unless` too, if each group with an `instance` comes from one term, and that term lists all its reported series. A cut list does not count, or the death of the server on the right of an `and` would end the pages beyond it.

**Tests.** In `PagesEndOnEvidenceTest`, `aRecoveredServersPageEndsBesideADeadOnesThoughItsRuleHasAPartOfTheFleet` and `theDeathOfAnotherServerThatItsRuleNeedsEndsNoPage`.

**Cost.** None. While 100 or more series are at fault, such a rule's unlisted pages still wait.
