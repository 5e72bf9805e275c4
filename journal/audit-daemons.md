# Auditing real daemons, the end of a page, and one credential against the rest

## The problem

At 96d8d71b no run of [the audit](../docs/audit.md) had found a wrong interval, yet honest exporters could make bounded answers wrong, pages ended while their trouble
went on, and one credential could stop every other. The audit handed tidy series straight to the library, gave its alerts at Alertmanager no tolerance, and had no hostile agent.

## Choices

These were made by argument, and the other options were not tried.

- **One more cluster,** and not more in the old ones. Every server is a member of a query of series, so a daemon would have changed what those check. It runs beside them, and takes no longer.
- **A mess never changes what is true.** Gauges are constant, and counters count milliseconds. So the checks need no copy of the agent's windows, and the same queries must be bounded in a calm.
  The price is that a rate from a page is judged only to 11%. The daemon's own fuzzer is exact.
- **The old commit is the control.** It fails seven of the cluster's 17 checks, with thousands of wrong bounded answers, so the mess does reach the faults.
  It passed `deletes_always_work` and the reads during explains, so those two are not shown to catch a real fault. The inventory's theft was not run against it.

## Findings

[The history of runs](audit-earlier-runs.md) lists every run. None of the mended system found a page that ended early, or a lost write. The last found a wrong interval.

1. **A delta that is sent again after eight later ones makes its metric unknown,** for up to 19 s in a window of 10 s (seed 53). That is safe, but the documents said that it counts once.
2. **A far coordinator doubted the catalog once** during an attack (seed 53, lossy), as [it has before](audit-series-and-attacks.md#findings).
3. **Two agents' doubt was 13.7 ms, against 12** (seed 54). The machine's load reached 151 in that run. The cause was not shown.
4. **A StatsD rate was wrong after its daemon had been paused** (seed 55). It was 1,350 where the truth is 1,000, at the first instant with a full window after a pause of 3.53 s.
   A bounded answer had the same fault, within the audit's slack. The first sample after the pause was taken before the socket's backlog had been read, and then started the window.
   [It was reproduced and mended](pauses-and-pushed-inputs.md), with its relatives.
5. **One token's queries made another's unfiltered scrape too large,** so it was refused (seed 53, lossy). The limit keeps the heap from filling, but it was not shared out by token. Now each owner of queries gets an equal part, and what one does not need goes to the others.
   Answers that do not fit are shown as expired, and counted. Leaving them out altogether lost by argument, since a rule would take their alerts to be over.
   A selector of the Prometheus API that matches another token's series can still be refused for their size.
6. **A far coordinator's median read took 475 ms** in the same run, against 310 in a calm. The check allowed 404, since its fastest read was one that does not wait for the catalog. The check was left as it is.

## Changes to fault tests

Each followed a failure, and was reviewed independently.

1. `tolerant_alerts_are_decided` demanded `clear` while the servers that had made the alert fire were cut off (seed 52), which is now forbidden. It excuses only an `unknown` while
   such a witness is missing: 8 of 306 answers. The new `no_witness_is_overlooked` demands the opposite there. Its first draft also failed a true `clear` over all the members.
2. The drill killed every coordinator 339 ms after the last beat of an attack, before two answers that were too wide were due (seed 52). It now waits a beat, as other drills do.
3. Late pushes went on for 12 s after the mess had been ended, so the calm began 16 s after the last, and not 28 s (seed 53). They now end with it.
4. The median read was allowed 0.4 s, of which a far coordinator needs 0.31 s even in a calm (seed 53). The 0.4 s is now beyond one round trip between the regions. That is looser on long links, and the same in one region.

The review accepted the second, and found the others weaker than they need be. The first now counts only the latest firing at a beat, of the same revision. The fourth now allows a coordinator no more than its
own fastest read. **The third was undone:** the test had been right and the system wrong, so the daemon now remembers 32 deltas and not eight.

After seed 51 the nests were made shallower, since most had been refused for their size and never run.
