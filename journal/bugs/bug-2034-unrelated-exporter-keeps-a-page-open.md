# Bug 2034: an unrelated exporter that was down kept pages open

Found by an independent test of the fixes of bugs 1744 and 1749.

**How it showed.** One server of 22 had an exporter that had never answered. The page of `sum(errors{code="500"}) > 0` did not end when another server's errors did, and `absent(heartbeat)` did not fire.

**Cause.** An agent gave one reason both for an exporter that had had the metric and for one that had never answered. So `Holders` took either for the last holder.

**First fix.** Such an exporter was suspected only until the term had had series. A rule whose series had never existed was still unknown, and so was every such rule after a restart of its coordinator.

**Fix.** The agent says `INPUT_UNREAD` if no scrape, no config and no checkpoint of the server names the expression's metrics. The server is still missing with `value_unknown`, but is not taken for a holder unless its relay [has it on record](bug-2030-holders-that-were-never-seen.md) as one. Agents of version 10 keep the old rule.

**Tests.** `tolerance-of-an-unrelated-exporter.test`, `tolerance-of-recorded-holders.test` and `QueryScriptsTest.anUnrelatedExporterLeavesSeriesThatNeverExistedDecided`.

**Cost.** A new reason and a flag, in version 11. If the only exporter of a metric has never answered and its config names no `metrics`, a tolerant aggregate that [does not name its job](bug-2253-rule-of-an-unread-job-is-clear.md) is decided without it, as in Prometheus. `up == 0` fires, and an alert on each series is still unknown.
