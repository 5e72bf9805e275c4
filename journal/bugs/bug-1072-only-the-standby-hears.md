# Bug 1072: a server that reached only the standby relay was left out

**How it showed.** Found by a test of relays and membership, with real processes. One path was blocked, from a new server to its zone's active relay. The standby heard its hellos, but sums were bounded without it for good,
and `leeway status` was healthy. The same test saw `retire_after` retire a healthy server that had stayed with a replaced relay, which is [bug 1013](bug-1013-restart-during-a-failover.md).

**Cause.** A standby passed on nothing that it heard. So it also kept to itself the new labels of a server that had restarted, and the fact that a silent one was alive.

**Fix.** A standby applies at once for a server that is not enrolled (`OverheardAgents`), which is then missing. It relabels none, since the active relay may have later news or serve a twin.
An enrolled server that goes on saying hello is passed on as a [twin](bug-1012-twins-with-different-labels.md), and so gets a stand-in if its labels are new.
The owner retires neither a server for silence nor its stand-in as unclaimed while a standby tells of it (`OverheardSources`).

**Test.** `OverheardServerTest`: a new server, a relabelled one, one with the id of another zone's, and one that is silent for longer than `retire_after`.

**Cost.** A new server's first application comes from both relays. A stranded one costs a frame about once a second. After a zone with a standby changes owner, these retirements wait for two leases and two seconds.
A relabelled server is left out under its new labels for the first half second or so, until the standby can tell that the active relay has not answered it.
A hello does not say which declared metrics a server has as series, so the standby asks for them after two leases ([bug 900](bug-900-series-not-yet-on-the-roster.md)).
