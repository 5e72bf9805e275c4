# Bug 3540: over 500 series of one server page nobody if the condition also needs an aggregate

**Partly open,** for a formula with two different lists of series, or one that compares series with each other. It is what was left of bugs [3060](bug-3060-wide-incident-of-a-mixed-condition.md) and [3301](bug-3301-over-500-at-fault-on-one-server.md). `is_down == 1 and on() sum(is_down) > 5` raised only `LeewayAlertUnknown` for a proxy with 600 origins down.

Long labels bring it on sooner. With real agents, 200 series of about 220 characters each were enough, and Prometheus paged for all of them.

**Cause.** Such a condition's series are keys of an ordinary aggregate, so the server is missing from it. Its agent could give them when asked, but a verdict needs the rest of the formula at the same beat, and at each beat of a `for`.

**The fix.** The agent is asked for its list in parts, as for a rule on each series. The coordinator keeps the other terms of the last 64 beats while a server overflows, and evaluates the formula again with each part (`SupposedSeries`).
The parts are of different beats, which does not matter as long as no series' verdict needs another's.

| option for a `for` | outcome |
| --- | --- |
| Judge a series only at the beats at which it is read. | Not built. It would page across a dip between two reads. |
| Go by the agent's streak, and the coordinator's of the aggregate. | It serves `x == 1 and on() ...`, but not `x > scalar(avg(x))`, where the agent has no threshold. |
| **The agent also gives an interval of each series' recent values, and every beat since the last read is judged by that.** | It serves both, and is never early. A series that has just crossed is undecided until its old values leave the interval, in 16 to 32 beats. |

In one run of real processes on three busy cores, 600 of an exporter's 1,500 series went down under `for 10s`. A real Alertmanager had all their pages after 19 s for `x == 1 and on() sum(x) > 5`,
and after 66 s for `x > scalar(avg(x))`. Fifty that recovered lost theirs within 43 s.

A page does not end by such a pass while the other terms lack a server that it has not excused.

One list may stand on both sides of an `and`, an `or` or an `unless`, if each series keeps its labels and so matches only itself. Each part is then given to both sides.

**What is left.** Two different lists are read at different beats, so a formula that joins them has no beat at which both are known. Intervals of both could serve, and that was not built. Its processor time was not measured.

**Tests.** In `WideIncidentsTest`, `aProxyWith600OriginsDownPagesUnderAConditionThatAlsoNeedsAnAggregate` and the two that begin with `suchPages`. `soDoesOneThatHoldsTwoListsAgainstAggregates` is expected to fail.
