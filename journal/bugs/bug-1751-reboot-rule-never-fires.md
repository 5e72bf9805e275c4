# Bug 1751: the usual rule for a reboot was clear throughout one

**Partly open.** `changes(node_boot_time_seconds[1h]) > 0` is unknown after a reboot and pages nobody, since no window spans one. Write `time() - node_boot_time_seconds < 3600`.

Found by an independent test of a team's first week.

**How it showed.** Prometheus paged. Leeway loaded the rule with no warning, and was clear before, during and after the reboot.

**Cause.** A window over an agent's restart is unknown until the change has left it, and the tolerance turned that into clear.

**Fix so far.** No tolerance clears a `changes` or `resets` of a boot time or a system uptime while a server is warming up, and `leeway apply` gives the rule that works. Other metrics are left alone, since in a large fleet some server is always warming up. To fire, the agent would have to carry a lower bound of the count over its restart. That was not tried.

**What was rejected.** Having `apply` write the rule that works in its place. That pages for every new server, which Prometheus does not. And a checkpoint cannot be taken over a reboot as it is, since all its times are of the monotonic clock.

**Test.** `reboot.test`, and `QueryScriptsTest.theUsualRuleForARebootFires`, which is expected to fail.

**Cost.** Such a rule is also unknown for one window after a restart of an agent.
