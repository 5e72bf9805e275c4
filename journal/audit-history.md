# The audit's first runs, findings and reviews

[docs/audit.md](../docs/audit.md) says what the audit checks now. This entry is its history up to fa388a0, with the names that
classes and options had then. [audit-in-the-field.md](audit-in-the-field.md) continues it. The [latest review of fault tests](#changes-to-fault-tests-since-ff7000a1) is here too.

## Runs up to 1d24298

Every run is here, in order. All were on a machine with 32 cores that other work shared. Up to seed 6 each had 31
checks, about 40 faults, 1,100 to 2,300 writes and 110,000 to 130,000 delivered answers. From seed 7 there were 45 checks, about
75 faults and 170,000 answers. From seed 20 there are 50, and 53 with `--far`.

| commit | seed | result |
| --- | --- | --- |
| before both fixes | 1 | All passed. |
| | 2 | **Finding 1**, and a wrong check of recovery. |
| bfba884 | 1, 2, 3 | Bystanders failed in all three (**finding 5**, going by its symptoms: the disk was not yet watched). Seed 1 also met the wrong check of leases. |
| just before bd41748 | 1 | No verdict. A catalog member's process vanished with nothing in its log, and the catalog then waited for it. **The cause is not known;** that of seed 7 would fit. |
| | 2 | All passed. |
| | 3 | **Finding 2**, and the wrong check of bystanders. |
| just before bd41748 | 1 | **Finding 5:** bystanders failed, and so did `writes_survive`, because one coordinator refused the last list during a stall of the disk. The other three lists were right. |
| bd41748 | 2, 3 | All 31 passed. |
| b84da8d | 1 | All passed. The disk did not stall, so this says nothing new of finding 5. |
| | 4 | **Failed** with no breach: `library_withdraws_in_time` missed its forgery, since no answer in this run had to be withdrawn. |
| b107d81; 7045459 | 5; 6 | All passed. The audit did not yet change the lease. |
| ddc97ce | 7 | No verdict: the shell that began the run ended, and a paused relay died of SIGHUP. Each process now has a session of its own. In the part that had run, the stranded zone stayed dark, as it did until 4c09811. |
| 4c09811 | 8 | No verdict: the audit put a query with a bound of zero, and gave up. The part that had run showed **finding 6**. |
| 68d083d | 9 | **Finding 6** failed six checks. **Finding 7** nearly failed one. |
| planted bugs | 10, 11, 12 | See [below](#that-the-audit-can-fail). Seeds 10 and 11 showed finding 6 too, and 11 and 12 **finding 8**. |
| ffd9bf3 | 13 | **Finding 6** failed eight checks. |
| 5b6a570 | 13 | All 45 passed, after the fixes for findings 6 and 7. |
| 6b03573 | 14 | All 45 passed. |
| | 15 | **Failed:** the wrong check of impostors, on one answer. The other 44 passed. With that check replaced, the same record passes, as do those of seeds 13 and 14. |
| c19d102; 2faaf43; 82049ec; 03be191 | 16; 17; 18; 19 | All 45 passed. Reading 2faaf43 gave **finding 9**. |
| 2120b56 | 20 | **Failed** three checks, by a mistake in a new drill: it shared an id with another, and put the same query twice running. With those writes put in order and counted once, the record passes. Seed 21 was stopped in its first minute for the same mistake. |
| 4507146 | 20; 21 with `--far` | All 50 passed, and all 53, with about 180 faults each. |
| 1d24298 | 22; 23 with `--far` | All 50 passed, and all 53, with 179 and 181 faults, 5,914 and 2,282 writes, and 281,000 and 294,000 answers. They ran once each, side by side on 12 cores each, after the last fix. |

The slowest watch in the last four runs, in seconds. The first three rows rest on a few faults each, so they depend on where in the beat those fell.

| | limit | seed 20 | seed 22 | limit, `--far` | seed 21 | seed 23 |
| --- | --- | --- | --- | --- | --- | --- |
| a server flagged; back | 2.6; 2.5 | 1.9; 2.1 | 1.9; 2.1 | 3.6; 3.5 | 2.0; 1.9 | 2.0; 1.7 |
| a failover; an adoption | 3; 3 | 2.3; 2.3 | 0.8; 2.3 | 4; 4 | 2.3; 2.1 | 2.4; 1.4 |
| a region flagged; the other whole; rejoined | | | | 3.6; 4; 3.5 | 2.3; 1.6; 3.1 | 2.4; 2.4; 3.0 |
| a known silence, while the cluster is late | 2.6 | | 2.2 | 3.6 | | 2.4 |
| any silence, while the cluster is late | 3 | under 2.92 | under 2.92 | 3 | under 2.98 | under 2.96 |

The last leaves little room. A client much further from its coordinator would see the answer expire before it heard why.

No run lost a write, broke an order, or gave an interval that was wrong for any reason but findings 1, 2 and 6.

### What was found

1. **An agent that had left was enrolled again** (seed 2; 242 answers counted a retired server). Only its reports said
   that it was leaving, so a relay that met it afresh heard its hello first, and had it enrolled. Had it stopped just then,
   it would have widened its queries for ever, after its retirement was confirmed. **Fixed:** the hello says so too, and
   `RegressionsTest` has the story. A hello from *before* the leaving that is delayed until after it could still do this at a
   relay that has just started.
2. **A dead server that an operator had retired was enrolled again, for good** (seed 3; 2,388 answers counted it, and 67
   queries never recovered). Its relay had no coordinator at the time, and afterwards took its last report for an application.
   **Fixed:** only what is heard from a source while it is off the roster counts as one. `SourceTableTest` has it. A relay that was
   cut off for the whole of a source's enrolment *and* retirement could still pass on its old application.
3. **A `count` cannot place a value that equals its threshold**, unless that is a whole number of ticks. With a resolution
   of 0.1, `count(load >= 500) within 0` stays widened for as long as a server is at exactly 500. It is never wrong.
   **Fixed** for whole numbers and halves: a tick is now a power of two, and `on-the-threshold.test` has it. A threshold such as
   0.3 is still in the fine print.
4. **Documents that said too much,** now corrected: that bystanders always stay bounded, and that any report which is
   more than a lease after the last is refused. The fine print also lacked that a restarted member waits for all the others.
5. **A slow disk costs much more than its stall.** When `fsync` took 0.4 to 0.9 s on all three members' shared disk, every
   query was unavailable for up to three beats running. Members give up on each other after 0.6 s, and elect again.
   Nothing was wrong or lost. **[Mostly mended](catalog-stalls.md) since.** The audit prints such stalls and excuses none, so run it on an idle disk.
6. **`retire_after` retired a live server that had a twin** (209 answers left it out in seed 8, 249 in seed 9 and 144 in seed 13,
   many of them bounded). A twinned id counted as silent, and could not enrol again while it had the twin. **Fixed** (339f673).
7. **An agent kept a poor time for 20 s or more after one slow round trip.** It asked again only when 8 ms of drift had been added,
   however bad the last reply was. After their relays were restarted, some agents' doubt rose from 12 to 21 ms, where 3 to 12 is
   usual. That is never wrong, but it widens answers about values that change near a beat. **Fixed** (8dd8183).
8. **A change of the lease can make every query unavailable for up to a beat, and blames the catalog.** Coordinators answer the
   latest past beat of the new rhythm, for which it is too late to confirm anything, with `catalog_unconfirmed`. It is safe, and
   no check fails on it. **Not fixed.**
9. **A lapsed lease could be hidden after a change of relay.** This came from reading, and not from a run. A new relay trusts the
   previous beat to have shown a silence, and coordinators that had all been paused across that beat never answered it. An answer
   from between beats was still current when the next bounded one came. A script in the simulation so hid a silence of 2.7 s, which
   100,000 seeds had not found. No interval was wrong. **Fixed** (82049ec) twice over: an answer between beats expires with its beat's,
   and a coordinator answers a beat that it slept through. Of 600 variations of the story 23 failed before, and none does now.
   `RegressionsTest` has one, which the second half alone satisfies, so `TimetableTest` has the first. A change of the lease on top of
   all that was not tried. By reading, only the second half shows that lapse, so a client that is reconnecting just then could miss it.
   The slept-through beat is too old to wait for the catalog, so it can be answered `catalog_unconfirmed`, as in finding 8.

### Checks that were themselves wrong

- `everything_recovers` failed for a count within 2 over 300 servers that had not been bounded before the faults either: about 8
  values crossed its threshold within the clocks' doubt of each beat. The promise is only for bounds that can be met. So values
  now keep clear of the last ten beats, no query is excused, and the doubt is measured.
- `lapsed_leases_show` failed on a report that was in time for its own beat, after a silence that the beat before had shown. It
  had followed a wrong sentence in protocol.md. Both were corrected.
- `bystanders_stay_bounded` wanted an answer for each beat, though a fresh one may overtake it. And the next fault could begin
  before the verdict of the drain's last beat.
- `library_withdraws_in_time` relied on the storm to leave a good answer with no successor. A drill now makes sure of that.
- As first written, two checks of reasons did not know the Python client's own, `expired` (seed 7). And
  `only_the_dead_are_retired` read the roster a beat too soon to see finding 6 (seeds 8 and 9), which other checks caught.
- `impostors_are_not_heard` wanted the twin among `missing_sources`, though 74 others were missing too and there is room for ten
  (seed 15). The twin was real. If the list is full, and only then, it is now enough that the twin is a member.

### That the audit can fail

Besides the forgeries, it was run on builds with planted bugs.

| planted | caught by |
| --- | --- |
| No guard against old disks, and pools' slack halved at the coordinator | Twelve checks, among them `bounded_is_true` (59), `reads_are_linearizable` (2,581) and `writes_survive` (420) |
| Late reports allowed to count | **None.** The simulation does catch it. |
| Four agents 15 ms more in doubt; `value_unknown` given as `source_silent`; a restore made although it was refused (seeds 10 and 11) | `doubt_recovers` (just those agents, less one that had left), `only_the_guilty_are_blamed` and `refusals_change_nothing`. The query that nobody had put also crashed the judge in two places, now mended. |
| The relay's half of both fixes for a changed lease taken out (seeds 10 and 11) | **None,** with the changes at random times, or just after a new beat. |
| All of both taken out (seed 12: only the lease's drill, twice over) | `no_lease_hides_a_lapse` (136), now that each change is timed to fall just before a new beat. |

## Changes to other fault tests

Each was reviewed independently of both the test and the change. From `SealedFleetTest` on, they were judged by reading alone, unless a figure from a record is given.

| change | as strict? |
| --- | --- |
| The churn generator changes a bound from its latest value (4280624). | **Yes.** Putting the same query again keeps its revision, so the workload was wrong. The judge, the faults and the seed are the same, and more puts are real changes. |
| A sleeping host's monotonic clock stops where it was (2a9b629). | **Yes.** It could wake behind, which no assumption allows. It still misses the whole sleep. |
| `TruePeaks` allowed a beat of the trial's longest lease (86842ea). | **No:** up to twice too wide for the rest of the trial. **Repaired** (ffd97d2): it is the beat that each agent was told, as promised. Seeds 1 to 4,000 pass. |
| A planted bug in pools was replaced by one in filters (bbb423c), and the cap went from 300 seeds to 1,000 (f2a2d4a). | **No. Partly repaired** (ffd97d2, 1b9d566): both are planted, and the cap is 300 again for all but the pool's. That one keeps 1,000: it needed seed 252, and at b84da8d seed 301. |
| The audit's values keep 25 ms clear of the last ten beats (bfba884). | **Not quite:** it hid an agent whose doubt about the time stayed up to that large. **Repaired** by `doubt_recovers`. |
| A lapsed lease counts against the beat that it falls in (5557493). | **Yes.** Each lapse must still show. Only a second showing is no longer required. |
| A later answer may stand for a beat's, and a beat's wait follows the drain (5701e3b). | **Yes.** The same beats are judged. The later answer must come within 550 ms, only if the beat had none, and meet the same test. |
| The check of refused writes was taken out (5557493). | **No,** though it had never met a refusal. **Repaired** by `refusals_change_nothing`, for restores. |
| `Recovery` excuses an undecided alert whose true value is exactly its threshold (192ad02). | **Yes:** an exception to a new demand, and the answer must still be bounded. It needlessly excuses whole numbers too. |
| The console's test of expiry, and its set-up's retries on 503 (15eaa1b). | **Stricter:** it judges one instant at which the page is live, and the set-up fails on any other error. It no longer notices a passing 503. |
| The console's band need only be in the page (cb6fdbd). | **No. Repaired:** it must show in a picture of the chart. The test was seen to fail with the band hidden, transparent, and unpainted. |
| The `liar` target allows a relay to enrol an id before its owner (26f8599). | **No:** stealing an enrolled id would have passed. **Repaired** (1b9d566): only the first enrolment is excused. |
| `CatalogTest` rebalances step by step (def4c89). | **No:** it took the steps itself, with no limit. **Repaired** (1b9d566): seven steps, and a story in `ScenariosTest` that fails if rebalancing stops. |
| `SealedFleetTest` counts the replies to a replay differently (5ef809d). | **Stricter.** The attack and its seed are the same. The relay may now not reply at all, and the limit on challenges leaves out the agent's present session. |
| Between the two [runs on 36 machines](separate-machines.md), a cut was moved and the bench's JVMs got shorter pauses. Judged from the journal. | **The cut: stricter,** since it had fallen after the end. **The pauses: no.** They came with a fix, which so cannot be credited with the gains alone, and the first run's 98.8% stands as a miss of 99%. Neither run had an offence. |
| The repairs in 1b9d566. | **Each is stricter** than what it replaced. |
| `impostors_are_not_heard` allows a true twin (6b03573), and was replaced after seed 15 (c19d102). | **Yes.** The check was wrong: ten names cannot hold 75. Outside the twin's time it still allows no `duplicate_source`. In seed 15's record the new clause excuses just that one answer, and all 6,365 others with missing members fail if they are given that reason. |
| Expiry, withdrawal, peaks and lapses go by the lease in force (6b03573). | **Yes.** The limits are the old ones, except from the first change of the lease until 6 s after the last. `no_lease_hides_a_lapse` covers that time. |
| A true value may be either twin's, and `retire_after` has a window (6b03573). | **Yes.** Each concerns one server, in a drill that is new. An interval between the twins' values would pass, but only until `twins_are_missing` applies. |
| `groups_are_complete` accepts the groups of any possible roster (6b03573). | **Yes.** That differs only for a group whose every member is joining or leaving, which `members_count_once` already allowed either way. |
| Forgeries skip answers to queries that nobody put (6b03573). | **Yes.** The real record is judged whole, and `revisions_are_current` fails on such an answer. |
| The repairs by `doubt_recovers`, and by a picture of the console's band. | **Both hold.** A doubt of 12 to 15 ms can pass, for the gauge's step, where 25 could. The chart's height is fixed, so only ink can tell the pictures apart. |
| The repair by `refusals_change_nothing`. | **Partly:** it left out puts and deletes, and could pass on restores that would have been refused anyway. **Both are repaired:** by `refused_puts_change_nothing`, and by needing the drill's refusal. |
| The harness of `FaultsIT` and `CatalogDiskLossIT` watches earlier, waits 0.55 s and not 3 s after enrolment, and has write lanes by client (4ad5b20). | **Yes.** The faults, seeds, limits and heap are the same, and 300 sources keep the usual spread. More of the start is judged, and no fewer lanes write at once. |
| The planted bug for a lapsed lease moved to `Lease`, and `LapseTest` grew (ddc97ce). | **Yes.** The bug takes out both halves of the rule, and no older case changed. The second half alone has no planted bug, only `LapseTest`. |
| One trial in four has the widest spread (d5ee1c7). | **No:** it left 221 of 300 seeds with the usual one. **Repaired:** 410 seeds, of which 305 have it. No trial mixes spreads. |
| `MetricTest` with binary ticks, and the set-ups of `CatalogTest` and `RosterRequestFloodTest`. | **Yes.** Binary ticks would have made the rounding trivial, so a metric that has no room for them was added. The other two assert what they did. |
| The repair to 410 seeds (87a24b6). | **Yes.** The counts of 221 and 305 are right. Of the first 300 seeds, 79 now run only with the widest spread, so all 300 were run once with the usual one, at 2faaf43. They pass, so no failure was dropped. |
| The repair that needs the drill's refusal (e88032d). | **Yes,** in effect. It no longer asks that the refusal be `unavailable`, but the drill's restore has nothing to conflict with. In seed 17 it was `unavailable`, as were 8 of the other 363. |
| `LapseTest` lost an argument (a23f882). `CrowdTest` and a story of 3,500 queries are new (437532e). | **Yes.** The argument was always zero, and every time and assertion is the same. The others only add. |
| `nothing_expired_is_delivered` and `library_withdraws_in_time` reckon from an answer's beat, and the former's forgery is of an answer between beats (cd68c83). | **Stricter.** In seed 18's record the limit is earlier for 9,765 answers and later for none. The old check misses the new forgery, and the new one still notices a forgery on a beat. Records from before 82049ec fail it, as they should: seed 17's has 9,141 breaches. |
| `ConnectionLimiterTest` has a manual clock, and two new cases (05452e8). | **Yes.** The old times and assertions are the same, and it was seen to fail if turns never run out, or have no limit. But the new `butNotWhenOpeningsAreGettingSlower` **passes without the rule that it names**, since its first opening is quick enough to stop any growth. **Repaired** since, and seen to fail without that rule. |
| A story in `ScenariosTest` of a coordinator that is cut from its peers (d276c20). | **Yes.** It only adds. |
| The audit's checks of speed were regrouped, and `no_lease_hides_a_lapse` watches a second query (9b21009). | **Yes.** In one region the old faults have the same limits, watchers and queries. Only the new drills excuse another watcher, and only `--far` has the extra second. Each query is followed separately. |
| New drills come before the storm, and a run may take 900 s and not 600 (9b21009). | **Yes.** Each lane has its own dice, so the storm draws what it did. The timeout only ends a run that hangs, and no check goes by it. |
| `NetworkFaults` and the judge's `Widths` were untangled (7b9eaa9). | **Yes.** The same draws in the same order, the same cuts, and the same offences. |
| The planted bug that forgets a silent source changed its text twice (9891f02, 2120b56). | **Yes.** It followed the line to `QueryEvaluator`. The bug, the invariant that must catch it and the cap are the same. |
| `UplinkTest` dials before it is assigned (76d732c). `TcpLinksTest` checks that the deaf peer was sent something (54ad8bc). | **Yes:** the waits are the same, and without the reset the last would be 5.6 s. **Stricter:** the assertion that it replaced could not fail. |
| `BusyCoordinatorTest` puts 500 queries and not 2,000, each more slowly (c478d59). | **Yes.** An entry now holds at most 500. It must last as long as before, the limits on silence are the same, and the steps are coarser. The 2,000 moved to a new case, which does not look at heartbeats. |
| The rest, from 3460423 to 1d24298. | **Yes.** No `*IT` test and no invariant changed. `ScenariosTest` only gained stories, and other fault tests followed new names. |

## Changes to fault tests since ff7000a1

[audit-in-the-field.md](audit-in-the-field.md) has those before. Each was reviewed independently of both the test and the change.
The repairs are in 4fb23f88.

| change | as strict? |
| --- | --- |
| `InvariantChecker` held answers about series and formulas only to `Order`, `CurrentRevision` and `TrueSeries`. | **No.** Nothing checked their expiry, a hidden lapse or an unconfirmed catalog, and no trial had a formula over gauges or an alert on series. **Repaired:** `Lease`, `Width` and `Unconfirmed` judge them, and `TrueFormulas` and `TrueSeriesAlerts` are new, with planted bugs that seeds 1 and 7 catch. `Usable` and `OwnRanges` still do not judge them. |
| So a query of a gauge that no agent had yet escaped too, since it is read as one of series. | **No,** but it was rare: 48 of 111,402 answers in seeds 1 to 100. The same repair applies. |
| `LivingWithMissing` skipped queries of series. | **No. Partly repaired:** any query that tolerates its dead must be usable. Room for the dead is asked only of one aggregate or a ratio of gauges. |
| `Recovery` excused a query of series with nobody missing, for any reason, if its truth was not known. | **No. Repaired:** the reason must be `no_series` or `no_members`. An alert on series or a formula still need not be decided. |
| In a large cluster `Recovery` asks for an answer only where a query is watched or read, and at one coordinator more. | **Yes.** The deadline is the same, and clusters of up to five owe all that they did. It took that five from the system, and now has its own. |
| `HostFaults` ends a subtle step of a declared clock within 29 s (1aaecaf1). | **Not quite.** The old fault broke an assumption that the guarantees already stated. But the cap also ends steps that a round trip must refute. **Repaired:** `SteppedClocks` keeps two agents 200 ms off beyond the probation, and catches a planted bug that `Containment` missed in 300 seeds. `ScenariosTest` has a coordinator's. None has a relay's. |
| `MemberValues` brings missing members back to both ends of the range at once. | **Yes.** That is what an answer may assume. Members that reported still count as they are. |
| `Durability` compared queries by their text. | **Not quite:** a field that the text leaves out could be lost unseen. **Repaired:** it compares whole queries, but for the schema, which the catalog chooses. |
| An unconfirmed answer goes by the last roster that its coordinator knew. | **Stricter.** Any past roster would do before. |
| One trial in three has no estimates. | **Yes.** The seeds and faults are the same, and 150 more seeds have an ample budget. |
| The planted bug for a hidden lapse is caught by a script, and not by seeds (08f065d8). | **Yes.** The bug and the invariant are the same, and it runs in every build. Seed 36 catches it at present too. |
| Six planted bugs followed their lines to new places. | **Yes.** Each makes the same mistake, and has the same invariant and cap. All were caught, the slowest by seed 214 of 300. |
| `HostileRelayTest` floods with moves in place of filter rules. | **Not quite:** it dropped an attack, though on a frame that a coordinator has no use for. **Repaired:** it sends both. |
| A scenario of `MissingMembersTest` delays another coordinator (7c804b70). | **Yes.** The old choice now delays the put itself, so that there is no answer to judge. The times and assertions are the same. |
| `RetriesTest` expects 3 to 5% of the fleet, and not 5 to 7% (7c804b70). | **Yes,** for a budget that was cut on purpose. |
| `StalledClientTest` also sends its requests singly (4fc27bf9). | **Stricter.** The old case is unchanged, and the system was fixed. |
| The audit stops a coordinator's thread only while it is idle (960faec7). | **Yes.** The drill is of a full queue behind a working API, and its flood and checks are the same. The old way could stop the whole process, which other drills do. |
| The judge allows a query its window to settle, and has other checks for series. | **Yes.** A gauge has no window, and its checks and limits are the same. |
| Three scripts no longer expect refusals of an undeclared metric, a plain `count` and `avg / sum`. | **Yes.** The language now has them. |
| `catalog-flood.py` pads its puts differently (bbec4c74). | **Yes.** They are as long, and accepted or refused as before. `HostileClientIT` did not change: the system did. |
| The audit takes empty labels to be none, allows two windows of maintenance at once, and has any number of coordinators (7ab52ac2). | **Yes.** With one window and four coordinators the checks and faults are the same. A part that is run alone can pass with a check that looked at nothing, so only a whole run counts. |
| `OwnRanges` counts a limit that is committed but not yet in force (4fb23f88), and only values from about then on (e462dccd). | **Yes.** The old check refused an open end that the system must keep. The second change is stricter, and `OutlierTest` has both directions. |
| `Recovery` excuses `too_many_groups` (4fb23f88). | **Yes:** only when the truth has over 1,000 groups, which is the documented limit. |
| True values are worked out once (66224cb6). | **Yes.** What is kept never changes, and the checks are the same. |
| The judge of series counts the step that fills a window while it is being handed over (52b0be73). | **Yes.** Only that step's value passes, and before the handover any value is still an offence. |
| The audit's `stranded_owners_gain_no_zone` failed in its first run, and became `stranded_owners_inherit_no_zone`. | **No:** a planned move to that owner now passes. The check asked for more than [the architecture](../docs/internals/architecture.md) promises, which is of evictions only, and the new one holds that. The wider rule would need a change to the system, and is not made. |
| The audit's flood of a stuck coordinator has 240 s and not 60, and one of its bad puts is another. | **Yes.** The time was of the flood's own sending, and it now fails at 40,000 requests. The old put has become valid. |
| `RosterRequestFloodTest` changes a label at each repeat. | **Yes.** A repeat is no longer proposed, so the old flood would not reach the limit, which is the same. |
| The rest. | **Yes.** They follow new names, fields and a shared manual clock, or only add. |

With the repairs, 650 new seeds were run with `--series` at about 556016d2: 1001 to 1150 with `--large`, and 2001 to 2500. Two failed, and each passes with its remedy.

| seed | cause | remedy |
| --- | --- | --- |
| 2463 | With a 60 s lease and a query that was polled often, a relay's store of an agent's readings filled, and each report pushed out the one before. That server stayed `warming_up` for good. No interval was wrong. | The reading that is farthest in time goes (1b2eccff). `AgentExpressionsTest` |
| 2128 | The check's own fault. An inventory expected a server at another site than its agent named, and the truth grouped it by the agent's. | The truth goes by the roster, as queries do (aeb2bb52). |

These later changes were read by one more independent review:

| change | as strict? |
| --- | --- |
| The truth groups series by the roster's `site` (aeb2bb52). | **Yes.** Members were already chosen by the roster, there is one page for each in the same order, and a series label of that name still comes from the page. |
| The judge of series and a step that is being handed over (52b0be73). | **Yes,** as above. Steps before the one that fills the window are left out, so the range of true values gains nothing else. |
| `stranded_owners_gain_no_zone` is back, beside the new check (317a47c6). | **Stricter.** The check and its forgery are as they were before 98384372. |
| The audit goes on after a 409 to a start of maintenance that took longer than the window (0bc53a40). | **Not quite.** The run used to stop there. Now that window's servers may be in or out until the reply, so neither its start nor its stated end is checked, and any 409 passes. Other windows are checked as before. It can also fail wrongly: the catalog drops a window a beat before its end, so the 409 can come while it is still in effect. |
| `GaugesAsSeries` (d034ee69), and two fuzz targets (dd7f2d56). | **Yes.** They only add. The invariant has no planted bug, so it has not been seen to fail in a build. `Distortion` has two more cases, so the inputs of `liar` may make other choices. |

The audit of seeds 46 and 47 wrote the first of these, and read the others:

| change | as strict? |
| --- | --- |
| A late 409 to a start of maintenance, in place of 0bc53a40. | Only "has already ended" passes, and only if the duration can have elapsed. The servers must count from the next beat, which is the latest that the window can end. It is then started again, so every episode has a stated start and end to check. The first window's own times are stated to nobody, and so cannot be checked more closely. A second reader found it **not quite** as strict as before 0bc53a40: the restarts had no limit, and a slow reply needed no fault to excuse it. Now only the storm's windows are restarted, at most twice; that has not been run yet. The old check could return unchanged if a retry of a start that succeeded got its first reply. |
| `MemberSetTest` allowed fewer than 10 steps of progress, and not exactly one (93148332). | **Looser,** since it allowed none. It is exact again. |
| A new case of `RosterRequestFloodTest` expects a large entry to wait a second longer, and not three times as long (c5d52ac7). | **Looser, but the case was wrong:** it asked for more than the longest wait that there is. |
| The server's integration tests use G1, and not the serial collector (0e63f5fc). | **Not by itself.** The limits and attacks are the same, but `HostileClientIT` measured the heap only after an attack, so only the pauses would have shown one that filled meanwhile. And a coordinator on a small machine got the serial collector. |
| The `leeway` script gives a coordinator G1, and that test fails on any full collection during an attack (0f2dea57, 4e9e09d3). | **Yes,** for what is now shipped. The system was changed to match, and a heap that fills is now checked directly. The new assertion has not been seen to fail, and the review did not repeat [the measurements](many-queries.md) of a flat heap. The test no longer covers a coordinator that is given the serial collector, as the audit's are. |

## Late changes to the system

These were reviewed independently for anything that could give a wrong answer or hide a lapsed lease.

| change | verdict |
| --- | --- |
| A relay calls the agents that said hello before it had a roster (af0f1a8). | **Safe.** It keeps only their addresses, so an early hello neither enrols a source nor renews a lease. |
| A lease is reckoned from the beat, whatever the spread (a23f882). | **Safe,** and stricter: `Lease` is as it was before there was a spread. The rest changes waits and a cache. |
| A new relay gets a second beat (e47f986). | **Safe.** One that is alive but hears no source is replaced a beat later, with its zone missing meanwhile. Seed 53 fails without it. |
| An answer between beats expires with its beat's, and a beat that was slept through is answered (82049ec). | **Safe.** No answer lasts longer than it did, and a late one cannot overtake a newer. |
| Up to 64 watches connect at once over a long path (05452e8). | **Safe.** It decides only when a stream connects, and not the order or expiry of answers. The audit does not have the Java client. |
| A coordinator that is being cut off waits before it evicts (d276c20). | **Safe.** It can only put off an eviction, and no answer depends on who owns a zone. If the other peers are 0.4 s overdue too, a real failover can take 0.5 s longer. |
| The members of missing zones are counted from stored sizes (03be191). | **Safe.** The count and the names are the same as before. The sizes are shared between rosters only when the slices are. |
| The last answers stand while the cluster is late (9891f02), and a round is split in two (2120b56). | **Safe.** It only holds answers back, until 0.1 s before the last ones expire. The relay still refuses a late report, and a known silence does not wait. The 0.1 s must cover answering every query, which was timed only at the audit's size. Beyond it, the expiry keeps the promise. |
| A busy coordinator sends heartbeats from the middle of its work, and keeps its zones while it is behind (e9cdaa9, c478d59). | **Safe.** That decides only who owns a zone. Its own answers still need the catalog, a partial for an old roster is set aside, and entries and confirmations stay in order. A turn of work that never ends now holds up a failover for 3 s more. |
| Members are found through an index of zones (e9cdaa9). | **Safe.** It leaves out only zones that the search refused anyway. Every search is on the coordinator's thread, as it must be, though nothing enforces that. |
| Relays dial sooner, blame an owner differently, and are kept while they complain (572304d, d37c87b, 1d24298). | **Safe.** No lease or evidence is touched, and a zone with two owners still counts once. A standby that is alone is slower to be adopted. |
| Work that has waited 20 s for its turn is refused (bbec4c74). | **Safe for answers and data.** Refused work is not begun, and a put's warnings are dropped rather than fail it. But an inventory's summary was queued after its write, so that reply could be `unavailable`, which means that nothing changed, although it was loaded. 37011c22 mends that, with no test. The wait is tested only when the turn comes, so one job that never ends still leaves those behind it unanswered. |

## The guard against old disks

Reading `VoteGuard`, `GuardedPeer`, `RollCall` and `MemberDisk` found no way to lose an acknowledged write while most disks are
good. These come from reading, and were not reproduced:

- After `accept-loss`, the survivors may use again an epoch that only the lost member knew. If that member returns with its
  folder, one number can stand for two writes, which the guard cannot see. operating.md now says to empty it first.
- If the members are killed while founding a catalog, when only the leader has written its epoch, they count as mostly empty
  and wait for the operator. Nothing had been acknowledged, so nothing is lost.
- `accept-loss`, once taken, waives every later roll call until that member has caught up, and not only the one that was stuck.
