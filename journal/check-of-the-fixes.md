# The check of the fixes, at a7c8a84d

This is history. Many of the bugs that it calls open have been mended since. [The audit](../docs/audit.md) has the present result.

These runs are independent of the code. Each run but the control had four cores of its own, on a machine that ran other tests. Fixes were still landing, so the runs are of several commits.
**The commits 585641d4 and 3cb3a905 have the final code,** which is that of a7c8a84d: only tests, documents and the settings of the build have changed since.
A build shared the cores of seeds 9438 to 9441 for their last minute or two. Every run is listed, and none was repeated to get a pass. [The journal](audit-earlier-runs.md) has all earlier runs.

- **Neither the audit nor the recorder found a lost write, a wrong interval, or a wrong alert in an answer.** One page came back for 0.27 s after it had ended.
- **The audit does not pass as a whole.** On the final code, in one region, six clusters pass. The attacks and the daemons fail checks of time, through the open bugs 976 and 977, and the attacks fail one of precision. On lossy links 601 and 915 show too.
- **The recorder is not free of breaches on ten seeds.** Nine of its 17 seeds had none, and four of the seven on the final code. The commonest is a relabelled server that is counted once too often for a beat, which is the open bug 811.
- The [known issues](../docs/known-issues.md) include wrong answers and a lost write that these runs do not provoke.

## The audit's runs

Each cluster ran alone, so a forgery that it missed did not fail it. Some forgeries need the faults of another cluster.

| commit | seed | cluster | result of the final code, in one region |
| --- | --- | --- | --- |
| 3cb3a905 | 9442 | drills | All 74 passed. |
| 3cb3a905 | 9444 | storm | All 74 passed. |
| 3cb3a905 | 9445 | series | All 44 passed. |
| 3cb3a905 | 9446 | relapses | All 29 passed. |
| 3cb3a905 | 9448 | upheavals | All 24 passed. |
| 585641d4; 3cb3a905 | 9439; 9449 | applications | All 28 passed, both times. |
| 3cb3a905 | 9443 | daemons | 16 passed. `bystanders_stay_bounded` **failed** for one beat after the nests were put (977). |
| 3cb3a905 | 9447 | attacks | 77 passed. `bystanders_stay_bounded` **failed** for two beats after the hostile puts (977), `library_withdraws_in_time` for 222 answers, by up to 0.81 s (976), and `doubt_recovers` for 58 agents. |
| 585641d4 | 9437 | attacks, on eight cores | A control. 79 passed. `bystanders_stay_bounded` still **failed,** for 7 answers at one beat (977). |

| commit | seed | cluster | result of earlier code, in one region |
| --- | --- | --- | --- |
| aabb18cf | 9401 | drills | All 74 passed. |
| 9b4ba32c | 9403 | relapses | All 29 passed. |
| 4eeae860 | 9405 | upheavals | All 24 passed. |
| fd0aa388 | 9420 | attacks | 77 passed. `bystanders_stay_bounded` **failed** for one beat after the hostile puts (977), and for one ranking whose beat had no answer at two coordinators, where a bounded one of 0.55 s later came instead. `library_withdraws_in_time` **failed** for 230 answers, by up to 0.69 s (976), and `doubt_recovers` for 5 agents. |
| fd0aa388 | 9421 | daemons | 16 passed. `bystanders_stay_bounded` **failed** for one beat after the nests were put (977). |
| fd0aa388 | 9422 | series | All 44 passed. |
| fd0aa388 | 9423 | applications | All 28 passed. |
| 38e63367 | 9424 | storm | 72 passed. `library_withdraws_in_time` **failed** for 105 answers with one expiry, by up to 0.14 s (976), and `doubt_recovers` for 3 agents. |
| 38e63367 | 9426 | relapses | All 29 passed. |
| 7430dfda | 9427 | drills | 73 passed. `doubt_recovers` **failed** for one agent. |
| 7430dfda | 9428 | upheavals | All 24 passed. |

`doubt_recovers` asks that each of about 300 agents knows the time to 12 ms. Those that failed knew it to between 12.1 and 17.3 ms, and in seed 9447 all but one were in one zone. The figure is the audit's own, and costs only width. It has failed alike in earlier runs on shared cores, and was not traced further.

| commit | seed | cluster | result on `lossy` links |
| --- | --- | --- | --- |
| ab49f26e | 9410 | applications | All 28 passed. |
| 6188e767 | 9411 | upheavals | It **did not finish,** and was not judged. Its last drill pauses leaders until the far member leads, but that member resigns, as it should. The drill then waited for a member to rejoin that had never ceased to lead. Writes went on. |
| c5a15c3c | 9431 | storm | All 77 passed. |
| c5a15c3c | 9432 | series | All 44 passed. |
| c5a15c3c | 9433 | drills | 75 passed. `the_missing_cost_their_own_range` **failed** for one answer, which was open at both ends for a server that started 26 ms after its instant (915). `tolerated_losses_stay_usable` **failed** for one ranking, which was unusable for two beats running. At each a leader's value had jumped within the 15 ms that a reading covers since the fix of bug 210. |
| c5a15c3c | 9434 | relapses | All 29 passed. |
| c5a15c3c | 9435 | daemons | 16 passed. `bystanders_stay_bounded` **failed** for two beats while the nests were in (977). |
| 585641d4 | 9436 | attacks | 77 passed. `bystanders_stay_bounded` **failed** for four beats after the hostile puts (977), and for one during the thefts, when healthy servers were silent alike. `library_withdraws_in_time` **failed** for 313 answers, by up to 0.69 s (976). `everything_recovers` **failed** for 6 queries at a far coordinator, by 0.4 s (601). |

## An independent recorder

A second recorder, R, shares no code with the audit and is not in this repository. It runs 3 catalog members, 3 or 6 coordinators, 6 relays, 30 servers and an Alertmanager through 120 s of faults, which include relabellings. It also uses the Java client and the command line.

| commit | seed | answers | forgeries noticed | breaches |
| --- | --- | --- | --- | --- |
| aabb18cf | 9400, with 6 coordinators and 40 ms of jitter | 325,801 | 35 of 35 | 57 counts of members (811), two queries that stayed too wide, and the end of one page |
| 56bb69aa | 9402, with few queries | 27,655 | 21 of 22 | none |
| b612ea0a | 9404, with many keys | 160,466 | stopped, for their memory | 5 withdrawals by the command line that were 0.3 s late (976), and one query that stayed unavailable |
| 583b3224 | 9406 | 147,647 | 34 of 35 | none |
| 620cfc11 | 9407, with 40 ms of jitter | 194,403 | 34 of 35 | none |
| 74aaf2a7 | 9408, with 6 coordinators and few queries | 39,785 | 22 of 23 | none |
| 58296d9a | 9409 | 159,533 | 34 of 34 | none |
| 38e63367 | 9425 | 199,609 | 35 of 35 | 195 counts of members (811) |
| 7430dfda | 9429, with 6 coordinators | 234,808 | 35 of 35 | 64 counts of members (811) |
| 26c2d44f | 9430, with 40 ms of jitter | 167,530 | 34 of 35 | 85 counts of members (811), and three queries that stayed too wide |
| 585641d4 | 9438, with 40 ms of jitter | 176,226 | 35 of 35 | none |
| 585641d4 | 9440 | 164,821 | 35 of 35 | none |
| 585641d4 | 9441, with 6 coordinators | 240,710 | 34 of 35 | 6 answers of one alert that fired again after a silence |
| 3cb3a905 | 9450 | 178,519 | 35 of 35 | none |
| 3cb3a905 | 9451, with 40 ms of jitter | 189,691 | 34 of 35 | 50 counts of members (811), and one query that stayed too wide |
| 3cb3a905 | 9452 | 153,761 | 33 of 34 | none |
| 3cb3a905 | 9453, with 6 coordinators | 231,884 | 33 of 34 | one page that came back for 0.27 s |

The forgeries that went unnoticed were of a tolerant alert with `for`, whose check is lenient, and of the Java client's order in the runs with few queries. The breaches were traced as follows.

- **Counts of members.** Each was a widened answer that named a relabelled server as a missing member, in the last beat or so before the roster was seen with its new labels.
- **Queries that stayed too wide** asked for 0.5% to 2% of each group, under jitter. A reading covers all that a server held within its doubt about the time. In 123 of the 129 groups that were examined, the changes within 0.1 s of the instant are large enough to account for the width. The other six were not traced. The answers were true.
- **The query that stayed unavailable** had about 1,200 groups, against the [limit](../docs/queries.md#groups) of 1,000, and said so.
- **The page of seed 9400** ended while a silent server was over its threshold. That server had never been heard so, and the alert had been truly clear over all its members just before every coordinator was killed. So the end was late, and rested on evidence. The recorder looks back only 4 s.
- **The page that came back** did so 0.26 s after it had rightly ended, as the cluster recovered from a restart of everything. Packets to one coordinator were then being delayed by up to 0.4 s, and it had not yet found the alert clear. That fits a late post by that coordinator (405), but the record does not show who sent it.
- **The alert that fired again** had a `for` and a tolerance, and was firing when its server was cut off for 18 s. Its condition failed for a while, unheard, and held again when the server was next heard. It then fired at once, over those that reported.
  That is what [queries.md](../docs/queries.md#for) and D63 say. The recorder's check is stricter, and counts the unheard beats too.

## The scripts that first showed the bugs

All 114 were run, 53 at 7430dfda and 61 at 26c2d44f. Those whose set-up the fixes now refuse were run as adapted copies. 111 were clean.
Three show what is left of bugs 212, 518 and 607, and the first of those is **a bounded sum that leaves out a server.**

## Runs of the simulation

These are new seeds of [`leeway simulate`](../docs/guarantees.md#the-simulation). They fall far short of the 20,000 in each mode that were planned.

| commit | mode | seeds | failures and their causes |
| --- | --- | --- | --- |
| 14a42718 | plain; `--large`; `--series` | 600; 600; 400 | None. |
| 14a42718 | `--large --series` | 400 | **1.** In 4001802 a tolerant average was not usable between beats. One reading covered a change 24 ms after the instant, where the check excuses 20 ms, and why it did is not traced. The answer was true. |
| 14a42718 | four sets of hardships | 200 each | **2.** Seed 4002097 showed [a fault of the check](bugs/bug-1306-offenders-share-their-members.md), which is mended. In -4001096 a ranking of series was not bounded again in time (603). |
| 39f36deb | the four modes | 150 each | None. |
| 39f36deb | two sets of hardships | 150 each | **3.** Two showed [bug 1318](bugs/bug-1318-peak-from-before-a-freeze.md), a wrong peak, which is mended. In -4100649 a true answer between beats was not usable, which is not fully traced. |

## Each promise

B is the brief that Leeway was built to, U its user's further requirements, and D these documents as they were at bbc28c73. "Held" is about the audit's runs above, within [their limits](../docs/audit.md#what-is-not-checked), and R marks what the recorder also checked and found to hold.
**A promise with an open bug is broken,** in the cases that the [known issues](../docs/known-issues.md) give, even if no run met them.

| | promise | in the runs | open bugs |
| --- | --- | --- | --- |
| B1 | A bounded interval holds the true value. | held; R. **Broken** in the script of bug 212 | 210, 212, 305, 310, 1012, 1041, 1044, 1243, 1260, 1266, 1311, 1315, 1362 |
| B2 | A bounded interval is as narrow as asked. | held; R | |
| B3 | Any other answer says so, and none is silently wrong. | held; R. **Broken** in the script of bug 212 | 210, 212, 305, 310, 1012, 1041, 1044, 1243, 1260, 1266, 1311, 1315, 1319, 1362 |
| B4 | A silence shows within 3 s. | held; R | |
| B5 | An acknowledged query or bound survives a crash. | held; R | 106 |
| B6 | Nothing is bounded after a failover until it is confirmed. | held; R | |
| B7 | A client's timestamps never go back. | held; R | |
| B8 | Under 10% of streaming's messages at full size. | not checked | 606 |
| B9 | A surge of 20,000 sources floods nothing. | not checked | |
| B10 | Budgets are split, and overlapping queries are all met. | held, but not how budgets are split | |
| B11 | 60,000 servers, 400 clients and 5,000 queries. | not checked | |
| U1 | A fault costs time, and never a right answer. | held; R | 210, 402, 1362 |
| U2 | An old or empty disk catches up before it votes. | held; R | |
| U3 | Confirmed data is never lost. | held, but not through a loss of power or a restore; R | 106 |
| D1 | A bounded interval is true for every kind of query. | held; R. **Broken** in the script of bug 212 | 210, 212 |
| D2 | A widened interval is true within the declared ranges. | held; R | 212, 1319 |
| D3 | `reported` is true of those that reported. | held; R | |
| D4 | A bounded answer is whole and narrow, and other reasons are true. | held; R | |
| D5 | No replaced revision bounds an answer. | held; R | |
| D6 | `within_bound` and `act_on` are exact. | held; R | |
| D7 | A query that tolerates its dead stays usable. | held, but **broken** for two beats of one ranking on lossy links | |
| D8 | A value outside its range counts as it is. | held | 1319 |
| D9 | A missing member costs its own range, and an outlier stays open. | held, but **broken** in one answer on lossy links | 915, 1319 |
| D10 | The missing are named, and nobody else. | held, but **broken** in R for a beat after a relabelling | 811 |
| D11 | Without a quorum nothing is bounded. | held; R | |
| D12 | Every promise holds for each group. | held; R | |
| D13 | Rankings are true. | held; R | |
| D14 | Quantiles and counts are exact. | held for gauges; R | |
| D15 | Arithmetic between aggregates is true. | held, but not for a division by zero; R | |
| D16 | Peaks and notices are true. | held; R | |
| D17 | A fresh read is fresh. | held; R | |
| D18 | All is bounded again within ten beats. | held in one region, and **broken** on lossy links; R, but for some bounds under jitter and one query beyond a limit | 601, 607, 1141 |
| D19 | A fault widens only the queries that it touches. | **broken** for up to four beats after a burst of costly queries | 603, 977 |
| D20 | Bad allocation or timing makes no answer wrong. | not checked | |
| D21 | An exception costs only its own link, zone or query. | R only | |
| D22 | Answers about series are true. | held; R | |
| D23 | A bounded answer has exactly the groups that exist. | held; R | |
| D24 | Series that do not exist are not zero. | not checked | |
| D25 | What an agent cannot be sure of is unknown. | held, but not at the limits; R | 305, 310, 1311 |
| D26 | Windows are right through resets and wild samples. | held for `rate` and an average | 1260 |
| D27 | Pushed series are unknown when their sender is silent, and count once. | held | 305, 310, 1044, 1260, 1311 |
| D28 | A histogram's quantile and bucket are true. | held for classic, equal buckets; R | |
| D29 | A query means what it does in PromQL. | not checked | |
| D30 | Misspelt queries are flagged. | held | |
| D31 | An agent's gauges are as defined, or unknown. | held for gauges that are set, and for `egress_mbps` | 1041, 1045, 1266 |
| D32 | A bounded answer has a report from every member. | held; R | |
| D33 | A lapsed lease always shows. | held; R | |
| D34 | No expired answer is sent. | held; R | |
| D35 | A change of the lease hides no lapse. | held | |
| D36 | Two agents with one id are missing. | held | 1012, 1243, 1315 |
| D37 | Bad clocks are noticed. | held for slews and pauses but for a lag of 17 ms, and not checked for steps | 210 |
| D38 | A stream keeps its order. | held; R | |
| D39 | A resumed stream keeps its order. | held; R | |
| D40 | Heartbeats, deletions and slow clients of a stream. | not checked | |
| D41 | An acknowledged write is durable and listed. | held for queries and the inventory; R | 106 |
| D42 | Reads are linearizable. | held for queries; R | |
| D43 | A retried write counts once. | held, but not after 100,000 others; R | 106, 107 |
| D44 | A refused write changes nothing. | held | |
| D45 | An old or empty disk loses no write. | held; R | |
| D46 | A majority of the catalog is enough, and a full disk stops its member. | held | |
| D47 | A metric in use stays, and `apply` is careful. | not checked | |
| D48 | Failovers take seconds. | held; R | |
| D49 | Each member counts once through a failover. | held; R | |
| D50 | A stranded zone moves, and a lost region is flagged. | held | |
| D51 | An unhealthy coordinator says so. | not checked | |
| D52 | Who is a member, and that all coordinators agree. | held, but **broken** in R for a beat after a relabelling | 212, 811 |
| D53 | A source leaves only when asked. | held; R | 1315, 1362 |
| D54 | A lost gauge is missed, and one that was never had is excluded. | held; R | |
| D55 | Maintenance starts and ends on time. | held; R | 105 |
| D56 | Automatic retirement takes only the dead, within limits. | held | |
| D57 | The inventory's sources are missed. | held | |
| D58 | A server enrols whatever fails. | held; R | |
| D59 | A relabelled server counts once. | **broken** in R for a beat | 212, 811 |
| D60 | A changed config is taken up safely. | held for the windows of unchanged inputs | |
| D61 | An alert is never wrongly firing or clear. | held for `> x`; R | 402, 1200, 1319 |
| D62 | `for` needs every beat of its window. | held for its start and for spikes; R | |
| D63 | How a tolerance affects `for`. | held for spikes; R, but for one report that was no breach | |
| D64 | A tolerant alert is decided, and overlooks no witness. | held; R | 402, 1200, 1203 |
| D65 | An alert over nobody is unknown. | held; R | |
| D66 | A page starts once, and reaches Alertmanager. | held with one Alertmanager, but **broken** once in R | 403, 405, 1141, 1280 |
| D67 | Silence and restarts resolve no page. | held; R, but for one report that was no breach | 402, 405, 1243 |
| D68 | A page ends with its trouble. | held, but not for a deletion; R | 1203 |
| D69 | A page has its labels, and blames no bystander. | held | |
| D70 | Unknown alerts and withheld pages raise alerts. | not checked | |
| D71 | A spike gives a notice. | held in that each notice is true; R | |
| D72 | An estimate cannot pass for an answer. | held; R | |
| D73 | Estimates keep to their budget. | not checked | |
| D74 | A client library keeps order. | held in Python; R in Java | |
| D75 | A client library withdraws expired answers. | **broken** in Python, and once in the command line; R in Java | 976 |
| D76 | Clients fail over, and their retries count once. | held in Python | |
| D77 | `usable`, rounding and exit codes. | R only, for `usable` | |
| D78 | History and Prometheus show the same answers. | R only, for history | |
| D79 | The console shows nothing stale. | not checked | |
| D80 | The API refuses nonsense. | held | |
| D81 | Nothing forged or replayed is believed. | held for impostors, but not for forged frames | |
| D82 | A server's key costs only its own queries. | held | 521, 1340 |
| D83 | A join token gets only its due. | held | |
| D84 | A zone's key costs only its own zone. | held, but not for forged frames. **Broken** in the script of bug 518 | 518, 1341 |
| D85 | A token does only what its role allows. | held | |
| D86 | A token cannot crowd out the others. | **broken** for up to four beats on four cores, and for one on eight | 521, 977 |
| D87 | Revoked tokens and keys are refused. | held, but not for a zone's key | |
| D88 | A rotation breaks nothing. | not checked | 853 |
| D89 | Ports and files are secured. | not checked | |
| D90 | What is safe to restart is safe. | held | |
| D91 | The status is healthy only with full redundancy. | not checked | |
| D92 | All comes back after everything restarts. | held in one region, and **broken** on lossy links; R | 601, 1141 |
| D93 | Neighbouring releases can be mixed. | not checked | 107, 1200, 1244, 1303 |
| D94 | The packages and the tutorial work. | not checked | |
| D95 | A backup is whole. | not checked | |
| D96 | A restore gives all back, or is refused. | held only in that a refused one changes nothing | 1341, 1360 |
| D97 | `accept-loss` loses only what it must. | not checked | |
| D98 | No limit crashes a process. | held for unfinished requests and large rankings | |
| D99 | Costly queries are suspended, and can be deleted. | held | |
| D100 | The memory and time of an agent and a coordinator. | not checked | |
| D101 | The traffic of the reference workload. | not checked | 606 |
| D102 | A looser bound costs fewer messages. | not checked | |
| D103 | A source sends one report a beat. | not checked | |
