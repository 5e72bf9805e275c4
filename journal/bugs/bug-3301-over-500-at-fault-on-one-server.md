# Bug 3301: over 500 series at fault on one server page nobody

Found with a real HAProxy, all of whose 600 origins were down.

**How it showed.** `haproxy_server_status{state="DOWN"} == 1` was unknown with `over_limit`, and only `LeewayAlertUnknown` came, after a minute. `leeway apply`, `leeway query missing` and the agent's log named the limit. A `sum by (proxy)` of the same series paged.

**Cause.** An agent reports at most 500 groups of an expression, and gives up the whole beyond that. So the rule fails when the trouble is worst.

**The fix.** Coordinators [ask the agent for them](../wide-incidents.md#more-than-one-report-can-list), part by part.

**Test.** `WideIncidentsTest.aProxyWith600OriginsDownPages`, and the three tests that follow it.
