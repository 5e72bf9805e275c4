# Bug 5257: a dead host was clear under a window of up

Found by an independent comparison with Prometheus.

**How it showed.** `max_over_time(up[20s:2s]) == 0` paged nobody when a host died, and `apply` gave no warning.

**Cause.** A rule on `up` that one server can fire is given no tolerance. The test for that did not look inside a window over answers.

**Mend.** It does now, so the rule is unknown while a host is dead, and pages as such.

**Test.** Four rows of `ApplyRulesTest.noToleranceHidesADeadServerFromARuleThatItWouldFire`.

**Cost.** The rule changes only when its file is applied again.
