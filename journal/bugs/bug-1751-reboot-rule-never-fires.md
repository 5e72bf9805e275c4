# Bug 1751: the usual rule for a reboot was clear throughout one

**Partly open.** A rule about reboots is unknown after one and pages nobody, unless it is `changes(node_boot_time_seconds[1h]) > 0`, with any window, and the agent has a `state_dir`. Write `time() - node_boot_time_seconds < 3600`.

Found by an independent test of a team's first week.

**How it showed.** Prometheus paged. Leeway loaded the rule with no warning, and was clear before, during and after the reboot.

**Cause.** A window over an agent's restart is unknown until the change has left it, and the tolerance turned that into clear.

**Fix.** No tolerance clears a `changes` or `resets` of a boot time or a system uptime while a server is warming up, and `leeway apply` gives the rule that works. Other metrics are left alone, since in a large fleet some server is always warming up.

A daemon also keeps on disk when it last saw each boot time, by the wall clock (`BootTimes`). While the window fills, a different value inside it shows at least one change (`RebootsNode`).
Each entry is kept under its series' labels, whose `instance` is the server's id. So a new server with a copy of the file does not seem to have rebooted, as a run of real daemons confirmed.

**What was rejected.** Having `apply` write the rule that works in its place. That pages for every new server, which Prometheus does not. And a checkpoint cannot be taken over a reboot as it is, since all its times are of the monotonic clock. A recent boot time alone would need no file, but would page for a new server whose agent is restarted.

**Test.** `reboot.test`, `BootTimesFileTest`, and `QueryScriptsTest.theUsualRuleForARebootFires`, which is expected to fail.

**Cost.** Such a rule is also unknown for one window after a restart of an agent. After a reboot the count has no useful upper end, so a page's `$value` means nothing.
