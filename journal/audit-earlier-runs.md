# Earlier runs of the audit, the recorder and the simulation

This is history, newest first. Each section says what was known when it was written, so many of the bugs that it calls open have been mended since.
[The check of the fixes](check-of-the-fixes.md) came next.

## The check before the last, 3b554832 to a11d1720

An independent check ran these, each on four cores of a machine that ran other tests, in one region. Fixes were still landing, so the runs are of several commits, and **none is of the final code.**
**Neither the audit nor the recorder found a lost write, a wrong interval or a false page.** One of the bugs' scripts showed a wrong interval that is a known issue (212). R is the [recorder](#an-independent-recorder).

| commit | seed | what ran | result |
| --- | --- | --- | --- |
| 3b554832 | 9300 | R | No breach in 182,801 answers and 475 writes. It noticed all 35 forgeries. |
| 874947d5 | 9301 | drills | 73 passed. `doubt_recovers` **failed** for 297 agents, and has been replaced ([1140](bugs/bug-1140-doubt-includes-the-covered-time.md)). |
| 874947d5 | 9302 | series | 43 passed. `no_alert_is_lost` **failed** for one page, which came 2.3 s late after all seven coordinators restarted ([1141](bugs/bug-1141-slow-restart-on-shared-cores.md)). |
| 508b5ca8 | 9303 | relapses | All 29 passed. |
| caa08f68 | 9304 | storm | All 74 passed, over 143 faults. |
| 874947d5 | | 42 of the 114 scripts that first showed the bugs | 41 were clean, and one showed what is left of bug 212. |

The checks of lost writes and of linearizable reads notice their forgery only in the storm, since it drops the write of one of its drills.

The promises are numbered as in [the list](check-of-the-fixes.md#each-promise), and "held" is within the limits given there. **A promise with an open bug is broken** in the cases that the README's known issues then gave, even if no run met them.

| promises | in these runs |
| --- | --- |
| True intervals: B1 to B3, U1, D1 to D9, D11 to D17 | held in R and the audit. B1, B3 and D1 were **broken** in the script of bug 212 |
| Series: D22, D23, D28, D30 | held |
| Silence, expiry and order: B4, B6, B7, D10, D32 to D36, D38, D39 | held |
| Writes: B5, U2, U3, D41 to D45 | held, but not through a loss of power or a restore |
| Failovers and membership: D19, D48 to D50, D52 to D59, D90 | held |
| Alerts and pages: D61 to D65, D67 to D69, D71 | held |
| Recovery in ten beats: D18, D66, D92 | **broken** once, by a late page (1141) |
| Clients: D72, D74 to D76 | held |
| In part: B10, D21, D25, D26, D31, D46, D77, D78, D81, D85, D87, D96, D98 | held as far as these runs reach them |
| B8, B9, B11, D20, D24, D27, D29, D37, D40, D47, D51, D60, D70, D73, D79, D80, D82 to D84, D86, D88, D89, D91, D93 to D95, D97, D99 to D103 | not checked |

### Its later runs

None lost a write. The audit found no wrong interval. In the recorder's seed 9310, 10 bounded and 40 other intervals of one instant missed its truth, after a server was relabelled during an outage (811).
That run also had a page that began 26 s late, 21 withdrawals that were 0.3 s late, and a histogram that was not bounded again. It and 9316 each missed one of 35 forgeries.

Those three were traced later. The page's condition had held for its whole `for` at the very beat at which everything was killed, so the firing was true, and was sent after the restart. The withdrawals were one burst, before any fault, which fits 976.
The histogram asked for 0.1% under 40 ms of jitter. Each of its 102 groups that were too wide in the last 80 s had a member whose value changed within 81 ms of the instant, which is within that member's doubt about the time.

| commit | run | result |
| --- | --- | --- |
| 6b0963c0 | daemons, 9305 | 16 of 17 checks passed (977) |
| a4826d2b | applications, 9306, and upheavals, 9307 | all passed |
| a80d3a03 | attacks, 9308 | 75 of 80 (1142, 1144) |
| a80d3a03 | storm on lossy links, 9309 | 75 of 77; two were late by at most 0.26 s |
| a80d3a03 | the recorder, 9310 | **breaches** (811, 1143 and those above) |
| a11d1720 | series, 9311 | all passed |
| a11d1720 | attacks, 9315 | 76 of 80 (1142, 1144); 289226e4 had 77 |
| a11d1720 | the recorder, 9316 | 89 **miscounts** of members, which fit 811 |
| three commits | the 114 scripts of the known bugs | 111 were clean, and three show 212, 518 and 607 |

### Other runs, before those fixes

These are of 289226e4, on four cores that the test's own scripts shared at times. They are given as that test reported them.

| seed | what ran | result |
| --- | --- | --- |
| 31001; 31003, with steps of clocks; 31005, with 6 coordinators and 30 ms of jitter | R | No wrong interval or lost write in 619,846 answers. Members were **miscounted** by bugs 811 (the first two runs) and 975 (the last two). ZooKeeper's check of TLS logged five `NullPointerException`s, with no harm seen. |
| 31002 | relapses | All 29 passed. |
| 31004 | drills | 73 passed. `library_withdraws_in_time` **failed** for 321 answers (976). |
| 31006 | attacks | 76 passed. `bystanders_stay_bounded` (977) and `library_withdraws_in_time` (976) **failed**. So did `everything_recovers` for 47 queries at one coordinator, and `doubt_recovers` for 28 agents, neither of which was traced. |
| | 972 random queries against Prometheus, and 1,703 reads across coordinators | No breach. |
| | scripts of its own | **Eight ways to a wrong answer,** six of them bounded. They became bugs 1011 to 1013, 1065, 1066 and 1070 to 1072, in the [journal](README.md#bugs). |

| promises | at 289226e4 |
| --- | --- |
| B1, B3, B4, U1, D1, D2, D4, D9, D10, D12, D18, D19, D36, D48, D52 to D54, D56, D58, D59, D61, D75, D86 | **broken** |
| B8, B9, B11, D20, D26, D27, D69, D70, D73, D79, D88 to D91, D93 to D98, D100 to D103 | not checked |
| The other 70 | held, several only in part |

## Whole runs, up to e1920763

The last whole runs were of e1920763, so they do not cover later changes, which [a later check](#the-check-of-5e2392cb) does one cluster at a time. **Neither found a wrong interval, a wrong page or a lost write.** In one region the audit passes.
On lossy links it fails, through two open bugs that cost only time:

- [601](bugs/bug-601-follower-leaves-a-slow-leader.md): after every member and coordinator restarts at once, those 300 ms from most of the catalog take 27 s to give bounded answers, against 18.
- 603: such a coordinator now and then widens an answer as `catalog_unconfirmed`, with no fault under way.

**The judge of those runs took a bug as given,** so they do not show that the members are as was promised. It counted a server without the gauge as a member ([810](bugs/bug-810-member-without-the-gauge.md)), and the clients'
queries left out the intruders' agents, which would otherwise have widened them. The judge still lets a server that started within 2 ms after an answer's instant, which clocks cannot tell, be missing from it, if the interval is true without it.

Four clusters at a time shared 16 cores, with the judging and at times a build. The machine ran other tests meanwhile.

| commit | seed, links | clusters | result |
| --- | --- | --- | --- |
| a085b04c | 61 | the first five | 92 passed and 15 **failed**. Fourteen failed where servers without the gauge, or their stand-ins, had become members, which the judge did not know. That showed [bug 800](bugs/bug-800-ranges-in-a-mixed-fleet.md). One wrongly expected a twin to be known within 0.15 s. |
| 45bdf887 | 62 | attacks | `everything_recovers` **failed** by up to 0.6 s, and `doubt_recovers` for 17 agents, while five clusters and a build shared the cores. Neither failed in one region again. `warnings_are_true` **failed** by a mistake of the audit. |
| 45bdf887 | 62 | relapses | Ten checks **failed**: seven through [bug 801](bugs/bug-801-members-of-an-early-query.md), and three by mistakes of the new cluster. |
| 45bdf887 | 63, `lossy` | the first five | 108 passed. `everything_recovers` **failed** (601). So did `members_count_once` and `widened_is_true`, for a server that started 1 ms after an instant (811). |
| bbc28c73 | 60 | relapses | The control, from before the fixes. It **did not finish**, since no coordinator was ready after the other catalog's folder. Up to then held writes undid later ones, a member was kept out, and answers stopped, which hid the later drills. |
| a branch with 800 and 801 | 64 | relapses | `absences_end` **failed**, since it wrongly counted `too_wide` against a recovery. |
| a1622091 | 65 | attacks, daemons | No breach. |
| a1622091 | 66, `lossy` | relapses | `bystanders_stay_bounded` and `others_reads_go_on` **failed**, since the audit's next kill fell on the end of a harmless span. |
| a1622091 | 67 | relapses | `pages_outlast_silence` **failed** for one poll, which was under way when the audit killed Alertmanager. |
| e1920763 | 68 | all | All 115 checks passed, and each noticed its forgery. |
| e1920763 | 69, `lossy` | all | 115 passed. `everything_recovers` **failed** (601), and `bystanders_stay_bounded` for 3 answers of 40,176 (603). `deletes_always_work` **failed** because the attacker's last put, which it had given up, was made just after the delete. It now waits for its reply. |
| e1920763 | 70, `lossy` | daemons | With the attacker that waits. `bystanders_stay_bounded` **failed** for 1 answer of 40,200: a far zone was silent at one coordinator, and a bounded answer followed in 0.5 s. That fits 603, and was not traced further. |

### Later runs of single clusters

Each had four cores to itself, on a machine that ran other tests, in one region. The controls show that the checks of the two newest clusters fail on the code from before the fixes.

| commit | seed | cluster | result |
| --- | --- | --- | --- |
| 138e98be | 9101 | storm | 73 passed. `library_withdraws_in_time` **failed** for 126 answers of 28,560, all with one expiry: the Python client took 0.2 s to hand over that burst, and was up to 82 ms beyond its allowance. Seeds 44 to 48 failed alike. [The trace](audit-late-withdrawals.md) points to a wait for a processor, and none of the 126 was bounded. |
| 138e98be | 9102 | applications | Five checks **failed** by a mistake of the new cluster: one guest had a rack that the other clients' queries select. Its own ten checks passed. |
| 138e98be | 9103 | upheavals | Five checks **failed** through [bug 970](bugs/bug-970-server-without-labels.md). `bounded_is_true` **failed** for 10 answers while a zone's relays were slewed. Each was true of an instant at most 9 ms later, which is the rest of bug 210. The judge now allows it there, and so is [less strict](changed-checks.md). |
| bbc28c73 | 9104 | applications | A control. Ten checks **failed**, for bugs 202, 209, 301 to 305, 312 and 401. The check for 208 did not, so the median now jumps again after a long calm. |
| bbc28c73 | 9105 | upheavals | A control. It **did not finish**, since the roster was frozen. Up to then the checks for 105, 210 and 502 **failed**. |
| 3b92dbec | 9106 | upheavals | No breach. |
| 3b92dbec | 9107 | applications | 27 passed. `writes_survive` **failed**, since one coordinator had stopped following the catalog and gave no last list, which is bug 971. The other three listed every write. |
| bbc28c73 | 9109 | the last two drills of upheavals | A control. Two checks **failed**, as both relays ran out of memory (504). The check for 103 did not, so that drill is not known to reach its bug. |
| bbc28c73 | 9110 | applications | A control. The same ten checks **failed**. The one for 208 still did not, so it is not known to reach its bug. |

### The check of 5e2392cb

Each cluster had four cores, in one region unless it says otherwise. **None of these runs found a lost write, or a wrong interval.** Several failed checks of time.
The drills, the relapses and the daemons' inputs were not run at 5e2392cb, the last of these commits. A cluster that runs alone does not fail for a forgery that it misses.

| commit | seed | cluster | result |
| --- | --- | --- | --- |
| 5e1139ca | 9200 | attacks | 77 passed. `bystanders_stay_bounded` **failed** for two beats ([977](bugs/bug-977-burst-of-costly-queries.md)), `library_withdraws_in_time` for 705 answers ([976](bugs/bug-976-late-withdrawals.md)), and `doubt_recovers` for 130 agents, at up to 22 ms. Builds shared its cores. |
| 225ce8d2 | 9201 | daemons | 16 passed. `bystanders_stay_bounded` **failed** for one beat (977). |
| 0fac1cca | 9202 | relapses | No breach. |
| 3fa3fa98 | 9203 | drills | No breach. |
| 5e2392cb | 9204, `lossy` | attacks | 77 passed. `everything_recovers` **failed** for 106 queries at one coordinator, after everything restarted (601). `bystanders_stay_bounded` **failed** for two beats (977) and one more answer (603), and `library_withdraws_in_time` for 112 answers (976). |
| 5e2392cb | 9205 | storm | 73 passed. `library_withdraws_in_time` **failed** for 43 answers (976). |
| 5e2392cb | 9206 | series | No breach. |
| 5e2392cb | 9207 | upheavals | No breach, within the allowance for slow clocks (210). |
| 5e2392cb | 9208 | applications | 27 passed. `every_uplink_counts` **failed** for one instant, at all four watchers: a bounded 3.65 Mbit/s, where the audit demands 3.71 or more. It was the first rate, under a second after the input began. [The rate was true](audit-first-rate.md), and the check has been replaced. |
| 5e2392cb | 9210 | attacks | 78 passed. `bystanders_stay_bounded` **failed** for two beats (977), and `library_withdraws_in_time` for 92 answers (976). The processor once stalled for 0.3 s. |
| bbc28c73 | 9211 | the daemons' hogs alone | A control. The judge cannot read such a part, but its record shows bug 977. |
| 5e2392cb; bbc28c73 | 9212, 9213; 9214 | the same | The first two **did not start,** for a jar that their copy of the build lacked. The third was stopped to free its cores. |
| 5e2392cb | 9215; 9216 | the same, on 4 and on 8 cores | The records show bug 977 on four cores, and no silent server on eight. |

### An independent recorder

A second recorder, which shares no code with the audit, runs 3 catalog members, 3 or 6 coordinators, 6 relays, 30 servers and an Alertmanager through 120 s of faults.
It also uses the Java client and the command line. It found no interval that missed the real value, and no wrong alert, lost write or answer out of order. In its last run, three pages came back for a moment after they had ended. The ten seeds without a breach that were planned were not reached.

| commit | seed | answers | breaches |
| --- | --- | --- | --- |
| eae5846c | 8101 | 170,130 | 1,174 counts of members, all bug 810 |
| e0a45adf | 8102, with 40 ms of jitter | 173,711 | 382 counts of members and one disagreement about them, all bugs 810 and 811 |
| 9da5e8f0 | 8103, with 6 coordinators | 240,324 | 575 counts of members, all bugs 810 and 811 |
| a577bb1c | 8104, with few queries | 33,091 | none |
| 78e3d1b1 | 8105 | 168,921 | 523 counts of members and 2 lists of groups, all bugs 810 and 811 |
| a1832923 | 8106 | 187,031 | 555 counts of members, all bugs 810 and 811 |
| dd5add06 | 8107 | 167,438 | 1,684 counts of members and 30 lists of groups, all bug 810 |
| 138e98be | 9100, with 40 ms of jitter | 171,729 | 1,089 counts of members and 6 lists of groups by bug 810, and 44 counts by 811 |
| 3b92dbec | 9108 | 167,284 | 114 counts of members, 24 lists of the missing, 2 lists of groups and one disagreement about members, while servers joined or were relabelled (811 and [972](bugs/bug-972-relabelled-server-counts-twice.md)). 8 bounded groups held the real values, but did not allow for a server that the answer named as missing (972). |
| 5e2392cb | 9209 | 168,836 | 3 pages came back for 0.25 s, by [1030](bugs/bug-1030-kernel-delivers-a-stale-post.md), which has been mended since. 64 counts of members, in the three seconds after one server was retired while it ran and another was relabelled, which fits 811. 6 counts and 2 lists of the missing, by [975](bugs/bug-975-late-reply-makes-a-member.md). |

From seed 8107 on it noticed all 35 of its forgeries. Before that, two went unnoticed: one for a tolerant alert with `for`, whose check is lenient, and one that was no breach.

## Runs before bbc28c73

| commit | seed, links | clusters | result |
| --- | --- | --- | --- |
| d465f464 | 35, `lossy` | drills, storm | All 73 checks of that time passed, over 196 faults, 4,955 writes and 624,000 answers. |
| f8072840 | 41 | series | No breach, once two mistakes in reading the record were mended. |
| f8072840 | 42 | attacks | Three checks **failed** by mistakes of their own. No breach once those were mended. |
| 8ee50a58 | 43 | series | Three **failed**: a page named innocent servers, an alert was 0.6 s late, and one check was wrong. |
| 8ee50a58 | 43 | attacks | **Did not finish: one query hung every coordinator.** |
| 8ee50a58 | 44 | drills | **Did not finish** its last drill. Up to then `stranded_owners_gain_no_zone` **failed**, and so did a check that was out of date. |
| 8ee50a58 | 44 | storm | `doubt_recovers` **failed** for one agent, by 0.1 ms. |
| 7ab52ac2 | 44 | series | No breach. |
| 7ab52ac2 | 44 | attacks | `doubt_recovers` and `library_withdraws_in_time` **failed**, once each. |
| 556016d2 | 45, `lossy` | all | The drills and series **did not finish**, by mistakes of the audit, and were not judged. In the other two, four checks of time and recovery **failed**. |
| 556016d2 | 44; 45, `lossy` | drills; series | Run again with the audit mended. Both were stopped after eight minutes, so they **did not finish** and were not judged. |
| 38ad96ee | 46 | all | 92 checks passed. `everything_recovers`, `library_withdraws_in_time`, `doubt_recovers` and `bystanders_stay_bounded` **failed**. Other tests ran meanwhile. |
| 38ad96ee | 47, `lossy` | all | 96 passed. `everything_recovers`, `library_withdraws_in_time` and `bystanders_stay_bounded` **failed**. Other tests ran meanwhile. |
| 4e9e09d3 | 48 | all | 93 passed. `everything_recovers`, `library_withdraws_in_time` and `doubt_recovers` **failed**. |
| 4e9e09d3 | 47, `lossy` | attacks | Run alone on 16 cores, to tell crowding from faults. `everything_recovers` and `bystanders_stay_bounded` **failed**, as above. |
| 96d8d71b | 51; 52 | daemons | The control, from before the fixes. Six and seven checks **failed**: over 6,000 wrong bounded intervals in each, pages that ended, and others' reads and alerts that stopped. |
| a branch without the fixes to queries | 51 | daemons | Two checks **failed**, both because matching merged series. That is mended since. |
| 9b5a9e6a | 52 | all | 103 passed. `tolerant_alerts_are_decided` and `bystanders_stay_bounded` **failed**, by mistakes of the audit. The load reached about 50 on 32 cores. |
| 9b5a9e6a | 52 | daemons | Run again with the audit mended, on 8 cores. No breach. |
| 9b5a9e6a | 53, `lossy` | daemons | `others_reads_go_on` **failed** by a mistake of the audit. `bystanders_stay_bounded` **failed** for one far coordinator's doubt, and for one rate that was unknown for long after a late delta. |
| 1e51a7ce | 54 | all | 105 passed. `doubt_recovers` **failed** for two agents, at 13.7 ms. Other tests ran meanwhile, and the load reached 151. |
| 1e51a7ce | 53, `lossy` | daemons | Run again on 8 cores, with two changes to the audit that a review later undid or tightened. No breach. |
| f90d3471 | 55 | all, each on its own machine | 105 passed. `reported_inputs_are_true` **failed** once in 2,839, for the StatsD rate above. |
| f90d3471 | 54 | storm | On its own machine. No breach, and none of `doubt_recovers`. |
| f90d3471 | 53, `lossy` | daemons | `others_reads_go_on` **failed**: two unfiltered scrapes were refused during an attack, and a far coordinator's median read took 475 ms. |

The hang and the innocent servers have been fixed since. The journal has what each run found, and the reviews of changes to fault tests:
[audit-daemons.md](audit-daemons.md), and before that [audit-series-and-attacks.md](audit-series-and-attacks.md), [audit-in-the-field.md](audit-in-the-field.md)
and [audit-history.md](audit-history.md).

## Runs of the simulation and of the scripts

These are runs of [`leeway simulate`](../docs/guarantees.md#the-simulation). They fall far short of the 20,000 new seeds in each mode that were planned.

| commit | mode | seeds | failures and their causes |
| --- | --- | --- | --- |
| d2f0e878 | `--series` | 1 to 120 | **2.** Seed 49 was a wrong `reported`, [bug 740](bugs/bug-740-relabelled-between-beats.md). In 46 the check went by the labels of an agent that had started 12 ms before, and not by the roster's. |
| 45bdf887 | plain | 1 to 1,000 | None. |
| 45bdf887 | `--series` | 200 from 8701000 | **3.** The check had no true value for a formula over a gauge that was not yet declared. It now has, and those seeds pass. |
| 45bdf887, with that check | `--series` | 400 from 8702000 | **1:** [bug 871](bugs/bug-871-gauge-forgotten-between-beats.md). |
| the same | `--large` | 400 from 8703000 | **4:** [bug 870](bugs/bug-870-feedback-while-a-server-joins.md). |
| the same | 12 hardships, in five groups | 100 from 8705000 for each group | None. |
| the same | `LONG_FAULTS`, `MANY_GAUGES`, `LARGE_ZONES`, `MANY_ZONES` | 12 from 8706000 for each | None. |
| the same | `--series` with `DRIFTING_SERIES` | 60 from 8706000 | None. |
| the same | `--series` with `DELETED_METRICS`, `CHANGING_RANGES`, `MOVED_SERVERS` and `EMPTIED_ZONES` | 60 from 8706000 | None. |
| the same | `--large --series` | 200 from 8704000 | **2:** bug 870. |
| the same | plain | from 8710000 | None. It was stopped after more than 1,000 of its 2,000 seeds. |
| 4527f2e0 | `--series` | 500 from 8722000 | **1:** [bug 872](bugs/bug-872-stand-in-alone-in-its-zone.md). |
| c0acbcb1 to cc7f277c | the four modes, and with hardships | 840 from 9350000 | **2,** both faults of the checks. The truth of 9350016 is mended. In 9350924 (`--series` with `DELETED_METRICS`, `CHANGING_RANGES` and `DRIFTING_SERIES`) `OwnRanges` rejected a right open end after a range was narrowed, and is [mended](bugs/bug-1010-judge-forgets-the-last-reading.md). |
| between 138e98be and 488e889d | `WRONG_CLOCKS` and `FROZEN_CLOCKS` | 150 from 927000, and others while bugs were mended | **Several.** They showed bugs 927 and 935, which are mended, and [bug 992](bugs/bug-992-tolerant-ratio-between-beats.md), which was a fault of the check. Seed 9110020 (`--series` with `MOVED_SERVERS` and `ALERTS_AND_RATIOS`) recovers 0.26 s late (603). |

Each seed that showed bug 870, 871 or 872 passes with its fix. Changes that came after these commits have had only the seeds of the tests.

The 114 scripts that first showed the bugs were run at c0acbcb1. 97 were clean. Three showed what is left of bugs 212, 518 and 607, and one has the README's old example.
13 no longer run to their end, since the fixes refuse their set-up or remove what they wait for. Adapted copies of those, and of the README's, were clean.
