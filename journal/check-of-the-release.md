# The check of 0.2.0

This check is independent of the code. It lists every run of [the audit](../docs/audit.md) and of the recorder, a second checker that is not in this repository.
[The review](review-of-the-release.md) covers changed tests and stated limits.

- **No whole audit passes.** Of 27 runs of its parts, 6 passed and 2 did not finish.
- **The recorder reports breaches on nine of ten new seeds.**
- **No run lost a write.** They found one wrong bounded answer and one false page that never ended. Both are mended.
- **No run is of the final code.** The last are of f2a79950, and several fixes to the product came after it.

## The audit's runs

Each had four cores, while other work kept the rest of the machine busy. Judging and builds shared those cores at a low priority, or at an ordinary one for seed 18001 and the first two runs of 18002.
Other builds shared some of the cores of seeds 18004 and 18005. Two more runs were started on a stale build by mistake, and stopped within half a minute.

| commit | seed, links | part | checks passed | causes |
| --- | --- | --- | --- | --- |
| 0b04e5af | 18001, near | series | 38 of 44 | proposed roster |
| | | daemons | 16 of 17 | 977 |
| | | attacks | 69 of 80 | **second machine;** claimants; 976, 977, 1501 |
| | | living | 27 of 28 | the new drill's own mistake |
| | | moves, from f40e6863 | 23 of 25 | the new drill's own mistakes |
| a7c3eae1 | 18002, lossy | drills | 72 of 77 | legal query; slow failover |
| | | storm | 71 of 77 | retired server; untrue reasons |
| | | series | 40 of 44 | retired server; revived pages; 1141 |
| | | daemons | 14 of 17 | **endless page;** split senders |
| | | relapses | **all 28** | |
| | | upheavals | not finished | It outran the 15 minutes that a part then had. |
| 8d6ee65b | 18002, lossy | applications; living; moves, from 0b04e5af | **all 28; all 29; all 25** | |
| | 18003, near | attacks | 77 of 81 | untrue reasons; 977, 1141, 1501 |
| | | daemons | 16 of 17 | 977 |
| 65c3faaf | 18002, lossy | upheavals | **all 24** | |
| | | attacks | 75 of 81 | untrue reasons; 603, 976, 977, 1141, 1501 |
| f2a79950 | 18004, near | drills | 71 of 74 | legal query |
| | | storm | not finished | **hung member** |
| | | series | 42 of 44 | 1141 |
| | | attacks | 75 of 81 | claimants; untrue reasons; 976, 977, 1501; two more widened beats, not traced |
| | | daemons | 16 of 17 | 977 |
| | | living | 26 of 29 | retired server |
| | | upheavals | **all 24** | |
| | 18005, lossy | storm | 74 of 77 | late flag; far clocks |
| | | series | 35 of 44 | retired server; revived pages |

An earlier record, of the storm of seed 17312, was traced too. Its causes were the held quantile and the closing page.

### Faults of the product

| cause | what happened | now |
| --- | --- | --- |
| second machine | A machine with a running server's id and only a join token was left out of bounded sums. Having no key, it passed for a record whose key had no salt. | Mended in b3d1ef06. Three later runs agree. |
| endless page | A page came back 0.9 s after it had ended, and then every coordinator restarted. It was still firing 97 s later. | Mended: each end is posted again, whoever has restarted. No run repeated the coincidence. |
| proposed roster | At one instant, unconfirmed answers left out two servers whose maintenance began only at the next beat. | Mended: they go by the settled roster. It did not recur. |
| held quantile | A quantile that lacked 4 members, and then 70 or more, waited 0.37 s for a probe that could not help. | Mended. It did not recur. |
| retired server | After a failover, widened answers named a dead, retired server as missing for up to two beats. The judge then finds no true roster, so several checks fail at once. | Addressed in c6cb4ba5, after the last run. |
| hung member | When its leader was killed, a catalog member dropped its clients, and then logged nothing and never followed again. The drill next cut off another, so there was no quorum for the remaining two minutes. No stack was taken. | **Open,** as 1520. |
| untrue reasons | Old queries gave a zone as `warming_up` for a beat, in failovers and under hostile queries. Three beats were `not_enrolled` with no members, and single answers had `value_unknown` or `zone_silent` without cause. | **Open,** as 1521. |
| slow failover, late flag | One failover took 5.4 s, against 4 s. Twice, a watcher was told of a silence just after the 3 s, when its answers had already expired. | **Open,** under 603. |
| far clocks | The far zones' agents ended a storm unsure of the time by 24 to 34 ms, and five queries stayed `clock_uncertain`. The storm of a7c3eae1 passed that check, so a regression is not ruled out. | **Open,** under 1501, and not traced. |
| revived pages | After all coordinators were paused, ended pages came back for up to 4 s. | [The manual](../docs/alerting.md#delivery) admits it. The check is unchanged. |

The numbers are [known issues](../docs/known-issues.md) or, for 976, an assumption. But for 603, they show when hundreds of agents and a dozen JVMs share four cores. That starvation causes them is inferred, since no control had more cores.

### Changes to the audit

Nobody else has reviewed these. The parts `living` and `moves` are new.

| cause | why the audit was wrong | what it demands now |
| --- | --- | --- |
| closing page | It took a page to end at its first clear beat, but a row goes only at the second. | A tolerant alert may be unknown for a missing witness until then. |
| claimants | A thief with an authentic credential is now a missing member by design. | Only such a thief may be missing, in the queries that select it, until two leases and a beat after its end. A new check demands it. In seed 18004, 21 of 519 breaches of range remain: a dead server also cost its claimant's range where the claimant was not selected. |
| split senders | An OTLP sender that splits is now refused until its agent restarts. | Half the zones split, and their daemons are restarted before the calm. The others send a late collection whole. |
| legal query | `stddev` had become legal, and so was its first replacement, `m[1h:]`. Every such breach names the two ids that it was put under. | A subquery that the parser was seen to refuse. The drills have not run since. |
| the drill of a gap in the log | It needed the far member to lead, and so could never finish on long links. | There the near members lead, an election has 9 s more, and a part has 25 minutes. |
| the new drills' mistakes | They wanted bounded answers of an empty team and of a sum with a dead server, and a restored backup with its zones in the same order and the random queries' pages unchanged. | Those three demands are corrected. |

The forgery of `no_lease_hides_a_lapse` now works in the storm too. The judge of seed 18004's attacks first stopped at a query with no usual members, and the same record was judged again.

## The recorder's runs

| commit | seed | answers | breaches |
| --- | --- | --- | --- |
| 0b04e5af | 18101 | 170,265 | 60 counts (A) |
| 8d6ee65b | 18102, 7 coordinators | 289,448 | 72 counts (A); 79 of pages (F) |
| | 18103, many keys | 158,001 | 12 recoveries (U) |
| 65c3faaf | 18104 | 169,801 | 135 counts and 2 lists of groups (A); 49 intervals, 13 of them bounded (M); 5 starts (G); 3 clearings (S) |
| | 18105, 7 coordinators | 281,604 | 42 counts (A); 161 of pages (F); 14 clearings (S) |
| f2a79950 | 18106, 40 ms of jitter | 208,894 | 32 counts and 14 lists of groups (A); 76 counts (B); 778 of pages (F); 3 starts (G); 18 recoveries (X) |
| | 18107 | 184,613 | 41 counts (A); 99 of pages (F); 3 clearings (D) |
| | 18108, 7 coordinators | 269,455 | 68 counts (A); 207 of pages (F); 146 withdrawals (P) |
| | 18109 | 140,807 | 43 counts (A); 112 of pages (F); 3 clearings (E) |
| | 18110, few queries | 25,143 | none |

The letters are [those of earlier checks](check-of-the-flat-path.md#the-runs). Its forgeries were not run. In these, the recorder has a rule that the design no longer has:

- **A.** A silent server with an input is a missing member of a gauge that it lacks, and may add its group. Each count was recomputed by that rule, and none was bounded.
- **F.** It takes `leeway_page` for a group's label. With that label taken out of the record, no page is lost.
- **G.** A page started 7 to 12 s after its condition had held, behind a restart of everything or a lagging catalog. It looks back only 4 s.
- **S, D and E.** An alert was clear with a missing server counted as last heard. That server went over its threshold only after it was cut off (S), or another's last value kept the ratio under it, as it truly was (D). Or the server had been retired from that beat (E).
- **U.** Two queries had over 1,000 groups, and said so.

These are the product's, or may be:

- **B.** A server that had restarted with new labels was counted among the missing under them for two beats, while its zone was silent and its record had the old ones. The answers were widened.
- **M.** At two instants just after a restart of everything, one daemon gave the page before one that had been served up to 1 s earlier. The recorder allows 0.5 s.
  All 49 hold if a daemon may take until its next read, and that read was itself 0.1 s late. So a starved daemon is inferred, but the record cannot prove it.
- **P.** Once, the command line withdrew its answers 0.304 s late, where 0.3 s is allowed.
- **X.** Under jitter, three queries for 0.5% of each group stayed `too_wide`, as [before](check-of-the-fixes.md#an-independent-recorder). They were not traced again.
