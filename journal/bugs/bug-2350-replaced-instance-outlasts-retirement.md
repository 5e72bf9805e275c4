# Bug 2350: a page with a replaced `instance` outlasts its server's retirement

**Fixed.** [The last reports](../last-reports.md) show whose page it is, so no label is traced. A rule that drops `instance` is an aggregate, and needs a tolerance as any other does. The rest of this entry is of the time before.

If a rule drops `instance` or makes it from another label, or scores of servers are missing, a server's page can outlast its retirement or maintenance while another server at fault is dead. Keep `instance`, and put the new value in another label.

Found by an independent test of pages on real processes.

**Cause.** Such a page's labels do not say whose it is, so it might be the other dead server's.

**Fix.** If only calls of `label_replace` make `instance`, each from itself, they are applied to the missing servers' ids in every order. A page that can be none of theirs ends on the others' reports.

**Why the rest stays.** A missing server's series may have any value of another label.

**Tests.** `PagesEndOnEvidenceTest.retiringAServerEndsItsPageThoughItsInstanceWasReplaced` and `retiringAServerEndsItsPageThoughItsInstanceWasReplacedTwice`. `retiringAServerEndsItsPageThoughItsInstanceIsMadeFromAnotherLabel` now passes.

**Cost.** Up to 50,000 steps of matching for each answer of such a rule. Two replacements take about six times as many for each missing server as one does.
