# Auditing the promises about the field

## The problem

Since fa388a0 the documents promise much more: values outside their range, own limits, `reported`, `tolerate`, answers without a
quorum, maintenance, the inventory, limits on retirement and estimates. [The audit](../docs/audit.md) checked none of that, had no
lossy link, and already took over seven minutes. Many fault tests had also changed along with the system.

## Choices

- **Two clusters side by side.** The new drills add about 100 s. Dropping old faults or shortening them would have lost coverage, so
  the drills and the storm now each have a cluster. It costs twice the cores. A lossy run still takes about nine minutes.
- **Clients in both regions on lossy links.** One TCP stream over 300 ms with 1% loss carries about 60 kB a second, which is near what
  a watch of every query needs. The documents tell clients to use a near coordinator. Writers, the roaming watcher and the Python client
  stay in the east, and do cross the link.
- **The targets for lossy links** are the project's own for `planet`, and were set before the first run.

## Runs

Every run is here. The machine had 32 cores, and other work kept its load between 30 and 145.

| commit | seed, links | result |
| --- | --- | --- |
| 4a31e68 | 1 | The old audit. Two checks failed, by a mistake of theirs (`warnings`, below). |
| before 11f898b | 1 | The old audit. The same two, `old_owners_are_shunned`, and a missed forgery. |
| 58871631 | 31 | No breach. Six checks had nothing to look at, since estimates and maintenance were not yet built. |
| af60e5ef | 32, lossy | **Findings 2, 3 and 5,** and two checks that were out of date. Five had nothing to look at. |
| d7d835f9 | 33 | **Finding 4** failed four checks. The other 65 passed. |
| 4190ead5 | 34 | All 70 passed. |
| 4190ead5 | 35, lossy | No verdict: the audit's timeout was too short to put its queries. **Finding 6.** |
| 4190ead5 | 35, lossy | With that timeout mended. The storm **failed** `known_silences_do_not_wait` (169 of 7,799, all the Python client's), and nothing else. The drills ended early, and up to then **failed** `only_the_guilty_are_blamed` (15 answers), and nothing else. |
| d465f464 | 35, lossy | All 73 passed. |

## Findings

1. **A server was taken for an outlier while its limit changed.** The relay cuts a filter to the limit that the agent declares, and the
   coordinator compared that filter with the roster's older limit. A server at 3,000 with a limit of 4,757 then opened the interval
   when it went missing. No answer was wrong. Seed 538 of the simulation showed it, once `OwnRanges` asked why an end was open.
2. **The Python client was slow to fail over on long links.** In 3 of 13 failovers it withdrew its answer in time, but its next one came
   0.1 to 1.9 s after the target. By reading, a near coordinator that has failed stays last for up to 10 s, so the client tries a far one.
3. **A coordinator 300 ms from the catalog's leader** had a median age of 0.61 s. On 7 of about 250 beats with a healthy catalog it gave
   `catalog_unconfirmed`, and a better answer within 0.2 s. That is true, but `act_on` is absent meanwhile.
4. **A coordinator that had just restarted gave a false `reported`.** It began a beat while it was still reading the log, and answered the
   present queries by the roster of that moment. A sum over 300 live servers had no members and `reported` of 0. Its ends were open, and it
   was not to be acted on. The simulation allowed this, since an empty roster had once been in force.
5. **A query's first answer can count members as missing that it does not name.** One that was put 17 ms before a beat had 31 missing,
   with the reason `source_silent`, and named one. Only two were silent, and a right answer followed in 10 ms. The interval was true.
6. **A catalog leader that is far from both followers stays there, and is slow.** With 300 ms and 1% loss between them, most writes took
   over a second. With one write always pending, the coordinators beside the followers stood down briefly on 80 of about 480 beats.

Finding 1 was fixed by 9aaa34e0, and 4 by 5e7148f9. 09e0177b mends finding 3, except at the beat in which a member is first lost.
Findings 2 and 5 were worked on (65ef3742, 09e0177b), but seed 35 shows that **both remain**. Finding 2 came in 2 of 13 failovers. Finding 5
came for two queries that were put 0.3 and 0.5 s after a beat, and no right answer followed for that beat.

In seed 35 the overloaded coordinator stopped completing TLS handshakes, so the drill gave up. The cause is not known. The drill stops one
thread with ptrace, and if that thread is then running Java code, the next garbage collection would wait for it and stop the others.

All four were then fixed, and seed 35 passed at d465f464:

- **Finding 6:** [the far leader gives way](far-catalog.md#a-leader-far-from-its-followers). It did so four times in that run. The eastern
  coordinators stood down for the catalog 28 times, against 198, and the western ones 46 times, against 25. Both counts include the faults.
- **Finding 2** followed from it. At each brief stand-down the Python client closed its stream and tried the next coordinator, which could be a far
  or a paused one. It now reads on while it opens another, and stays if the first recovers, as the Java client does.
- **Finding 5:** a coordinator that learned of a query after its beat had closed never summarised it, and the others counted its members as
  missing. It now does, and a query's first answer waits for that. A first loss also waits for the catalog's usual round trip before it is
  told as `catalog_unconfirmed`.
- The drill stops the thread only while that is waiting for events.

## Checks that were themselves wrong

- `reads_are_linearizable` and `writes_survive` compared the Python client's `warnings: []` with replies that omit the field. Without it,
  45,831 and 72 breaches became none. Warnings follow the roster and are not stored, so they now have a check of their own.
- The forgery for `no_lease_hides_a_lapse` could not be noticed once a change of the lease paused answers. And the drill's changes came
  so fast that there were no answers between them.
- The audit allowed a change of the roster half a second's notice, where the guarantees now say a second (seed 32).
- `only_the_guilty_are_blamed` began to judge `catalog_unconfirmed` answers when those gained a count of the missing, and refused their
  reason (seed 32). On lossy links it now checks only their names.
- The drill with an unreachable coordinator only timed the failover, and passed although zones went to that coordinator. A review found
  this. `the_unreachable_get_no_zone` now checks it, and the system was fixed (4190ead5).
- Each request had 1 s, however long the link (seed 35). It now has four round trips more.

## Changes to fault tests since fa388a0

Each was reviewed independently of both the test and the change.

| change | as strict? |
| --- | --- |
| Two planted bugs about values outside the range were dropped in a refactoring (fcb6fe02). | **No. Restored** (1085d0cf), and caught by seeds 3 and 13. |
| The planted bug that forgets a silent source came to forget any. | **No. Restored:** it forgets only one that the coordinator has never heard. Seed 4 catches it. |
| `TrueAlerts` judges an alert over those that reported. | **Not quite:** one also passed if it was true over all. **Tightened.** |
| `LivingWithMissing` excuses a dead member that was last heard outside its range (41fbec3b). | The old check was wrong for ratios. But the new one takes the system's word for it, and `OwnRanges` accepted any open end. See finding 1. |
| An unconfirmed answer may go by any roster that has been in force. | **Looser than the promise,** which is the roster that was last known. See finding 4. |
| `old_owners_are_shunned` became `adopted_zones_do_not_return` after it failed. | **No.** Its point was that a failover avoids a coordinator that relays cannot reach. A new drill only times such a failover. In seeds 32 and 33 it passed although a zone went to that coordinator and had to be adopted (3.76 s in seed 32), since a successor is replaced only after up to 20 s. The system was then fixed: for 30 s after any zone cannot reach a coordinator, [a failover passes over it](placement-by-distance.md#wrong-guesses). |
| The simulation's truth counts a value outside its range as it is. | **Yes.** The old truth had the same mistake as the system. Only members that may be missing are brought back to the range. |
| `Containment` skips an interval with no ends, and checks a ratio's `reported`. An alert over no members need not be decided. | **Yes.** Each follows a promise. |
| The audit's bad values became NaN only, and a ratio's `reported` was checked only for silent members. | **No. Restored** by two drills, and by a narrower exception. |
| `LapseTest` lost two cases to `LeaseChangeTest`, and a polled source counts sooner. | **Yes.** The new test is of whole clusters, and the earlier answers have expired by then. |
| Trials have long links and leases, limits, tolerances and deploys, over packet-level TCP. | **Yes.** 580 seeds keep over 300 at the old scale. The longer waits apply only to the new scales. |
| `LostPacketsTest` compares with a lossless twin. | **Yes.** The first form failed equally with no loss. The limits are the same. |
| `FarRegionsTest` has 260 ms in place of 300 on one link. | **Yes.** With 300 again, only the case that names the successor fails, and 12 pass. |
| `UplinkTest` was rewritten, and the test of a newcomer's share moved. | **Yes,** for a new design. A scenario still checks that zones move in steps. |
| `HostileClientIT` waits for watches to close, and `HostileAgentTest` counts by timestamp. Judged from their own notes. | **Yes.** The attacks and limits are the same. |
| `HostileDigestTest`, `GreedyQueryTest`, `AccessTest`, `RosterRetention`, `Footprint`, the `*IT` tests and the other planted bugs. | **Yes.** They follow new names, types and roles. |
| `Recovery` reads its allowance for a shortened lease at each beat (fcdb7add). | **Yes.** It is the same allowance, for a change that is committed late. |
| `BusyCoordinatorTest` expects a doubted route in place of a closed link (ad0ae91f). | **Yes,** for a new design. A new scenario checks that the zone then moves. |
| `HostileClientIT` forces its collection away from beats (c1457ee8), and `TcpLinksTest` waits for its connection. | **Yes.** Each failure was the test's own doing. The attacks, limits and assertions are the same. |
| Trials run with estimates on. | **Yes,** but no random trial now runs with them off, which is the default. The same is true of the audit. |
