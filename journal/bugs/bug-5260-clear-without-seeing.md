# Bug 5260: a window was clear over a living server that could not answer

**Found by** an independent test of the connectors, beside Prometheus.

**Symptom.** One server had 600 topics, of which one lagged. An alert on a window over their recorded name was clear for good.

**Cause.** A hidden query is no alert, so its steps tolerated a server that was over a limit.

**Mend.** Such a step's last-heard value is open. A window clears no alert while its last two steps are like that, or are missing. One step is let pass, since a minute of unknown raises `LeewayAlertUnknown`.
That also keeps a month's alert from being clear in the middle of an outage, which is less than 5% of it.

**Cost.** A window's alert is unknown from the second step of an outage until the first after it.

**Still open.** Both need the servers' names, which steps do not have.

- **6252.** A living server whose exporter stays down is tolerated, as in a plain alert, but `OverlookedServers` cannot see it, and raises no `LeewayAlertUnknown`.
- **5261.** A forgotten sender's page ends, since `ForgottenSenders` asks only about an alert's own terms. No mend was tried. The one to try gives an alert the terms of its hidden queries, outside its formula and its tolerance.

**Tests.** `WindowPagesTest.aLivingServerThatIsOverALimitLeavesTheAlertUnknownWhileItIs` and `WindowPagesTest.aLongWindowThatSeesNothingNowIsNotClear`.
