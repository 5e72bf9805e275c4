# Bug 1751: the usual rule for a reboot was clear throughout one

**Partly open.** On an agent with no disk that outlasts a reboot, a rule about reboots is unknown for a window after one.

Found by an independent test of a team's first week.

**How it showed.** Prometheus paged. Leeway loaded the rule with no warning, and was clear before, during and after the reboot.

**Cause.** A window over an agent's restart is unknown until the change has left it, and the tolerance turned that into clear.

**Fix.** No tolerance clears a `changes` or `resets` of a boot time or a system uptime while a server is warming up, and `leeway apply` gives the rule that works. Other metrics are left alone, since in a large fleet some server is always warming up.

A daemon also keeps on disk when it last saw each boot time, by the wall clock (`BootTimes`). While the window fills, a different value inside it shows at least one change (`RebootsNode`).
Each entry is kept under its series' labels, whose `instance` is the server's id. So a new server with a copy of the file does not seem to have rebooted, as a run of real daemons confirmed.

That was first done for `changes` of `node_boot_time_seconds` alone. It now covers `changes` and `resets` of every metric that no tolerance may clear, inside an aggregate too.
For those the objection to a lower limit in an aggregate falls away, since no tolerance would have covered the server.

A checkpoint now also [outlasts a clean reboot](../windows-across-a-loss.md), and `changes` and `resets` of any metric give a lower limit across it.

A daemon with no `state_dir` keeps that one file in its user's state folder, as a coordinator keeps its history. The checkpoint is not kept there, since it is large, and nobody asked for it.

**What was rejected.** Having `apply` write the rule that works in its place. That pages for every new server, which Prometheus does not. A recent boot time alone would need no file, but would page for a new server whose agent is restarted.

**Fixes that were weighed for the rest.** None was built.

| fix | why not yet |
| --- | --- |
| The relay keeps each agent's boot times, and gives them to its next run. | It would serve an agent with no disk, but not through a loss of power to its site, which takes the relays too. The packages set `state_dir`. |
| The relay compares the boot time with when it last heard the earlier run. | The same, and it trusts the host's wall clock just after a boot. |

**Test.** `reboot.test`, `BootTimesFileTest`, `WindowsAcrossRestartsTest`, and `QueryScriptsTest.theUsualRuleForARebootFires`, which is expected to fail.

**Cost.** Such a rule is also unknown for one window after a restart of an agent. After a reboot the count has no useful upper end, so a page's `$value` means nothing.
