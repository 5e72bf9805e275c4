# Bug 5558: the dead-host rule was clear for ever if it kept a job

Found by an independent test of a new user's first week.

**How it showed.** `leeway_source_up{job="haproxy"} == 0` loaded with no warning, and stayed bounded and clear when such a server died.

**Cause.** A test of a label that servers lack is left to their series. Leases have no labels of their own, so the rule selected nothing, which a rule file's alert takes for clear.

**Mend.** Every test of a lease is a test of servers, so the usual warning is given. An alert that needs a label which no server has is unknown, with `no_members`, and so pages. That holds for rules that are already stored.

The first attempt stopped at the selector, and the alert stayed clear. To make every such alert without members unknown would page for a pool that has scaled to nothing. To refuse the put would miss stored rules, and those put before any server.

**Tests.** `leases-by-label.test`, and a row of `LabelWarningsTest`.

**Cost.** A share in a tolerance is now of the servers that have the label.
