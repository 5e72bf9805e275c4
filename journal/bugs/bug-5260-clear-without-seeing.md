# Bug 5260: a window was clear over a living server that could not answer

**Found by** an independent test of the connectors, beside Prometheus.

**Symptom.** One server had 600 topics, of which one lagged. An alert on a window over their recorded name was clear for good.

**Cause.** A hidden query is no alert, so its steps tolerated a server that was over a limit.

**Mend.** Such a step's last-heard value is open. A window clears no alert while its last two steps are like that, or are missing. One step is let pass, since a minute of unknown raises `LeewayAlertUnknown`.
That also keeps a month's alert from being clear in the middle of an outage, which is less than 5% of it.

**Cost.** A window's alert is unknown from the second step of an outage until the first after it.

[Bug 6252](bug-6252-a-window-overlooks-a-living-server.md) was found by reading for this mend.

**Still open, as 5261.** A forgotten sender's page ends, since `ForgottenSenders` asks only about an alert's own terms. No mend was built. The one to try gives an alert the terms of its hidden queries, outside its formula and its tolerance.
By reading, that is not enough: the condition cannot be replayed through a window, so any sender that left during a page would hold it, whether or not it was at fault.

**Tests.** `WindowPagesTest.aLivingServerThatIsOverALimitLeavesTheAlertUnknownWhileItIs` and `WindowPagesTest.aLongWindowThatSeesNothingNowIsNotClear`.
