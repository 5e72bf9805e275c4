# The last check of version 14

An independent test of a85c6b8df, after the last change of the product, against [what is promised](promises-of-version-13.md). It used [the recorder](check-of-version-13.md) with no rule changed, and ten new seeds, each run once.
The clients got 1.77 million bounded answers, and made 4,409 writes.

**No interval of servers' values was wrong, no acknowledged write was lost, and no timestamp went back. But only four records were free of breaches.** Four faults are new, and three known ones came again.
In two of those faults, a bounded `leeway_source_up` was 0 for one beat though the server was running. No page was lost for good, but three were closed for 0.5 s, and one ended 7 s too soon.

Five records ran at a time, on six of the machine's 32 cores each, for 563 s in all. The load was 8 at the start, and other tests were just ending. It rose to 111 as the JVMs started, was 51 to 100 until the second five had begun their faults, and then fell to 13.
The cores were 91% busy at most, over 15 s, and 78 GB stayed free. No breach is put down to a starved process.

## The records

| seed | options | breaches |
| --- | --- | --- |
| 755200 | `--seconds 90 --drills outage` | none |
| 755201 | `--seconds 90 --regions --focus region --drills region` | 4420, 4240, 2302; two revived pages |
| 755202 | `--seconds 70 --drills overload` | none |
| 755203 | `--seconds 80 --coordinators 7 --drills outage` | none |
| 755204 | `--seconds 40 --many-keys` | none |
| 755205 | `--seconds 110 --focus swap enrol relabel retire take_out` | probably 4240; ZooKeeper's exception |
| 755206 | `--seconds 110 --focus ambush fail_target restart_daemon` | 4422, 4423; the recorder's rule of windows |
| 755207 | `--seconds 100 --focus relay cold_start lose_state` | 4422; a server with no last report |
| 755208 | `--seconds 70 --sparse --regions --focus outage --drills outage region` | ZooKeeper's exception |
| 755209 | `--seconds 90 --jitter 20 --regions --drills region` | 4421, 4240, 4242 |

## The promises

| promise | checks | breaches |
| --- | --- | --- |
| A bounded answer holds the truth. | 3,529,401 | 53, all the recorder's |
| A bounded answer is as narrow as asked. | 7,354,934 | none |
| Other answers are true, and say why. | 3,190,814 | 51, all the recorder's |
| Silence shows within 3 s. | 1,972,383 | none |
| Acknowledged writes survive, and count once. | 4,713,775 | none |
| Timestamps never go back. | 5,072,743 | none |
| Every server counts once. | 442,261 | none |
| Alerts are never wrongly firing or clear. | 930,984 | none, but for those of dead hosts |
| Tolerances hold. | 3,909,053 | **53** |
| Windows on servers are filled, or say so. | 166,662 | **1,** and 124 of the recorder's |
| Dead hosts are told from living ones. | 182,612 | **12** |
| Pages start and end on evidence. | 65,421 | **7** |
| Without the catalog, answers and pages go on. | 1,836 | none |
| A cut-off region answers alone, and writes wait for it. | 369 | none |
| An overload sheds, and says so. | 1,624 | none |
| The history is true, and outlasts restarts. | 141,714 | none |
| Windows over answers are true. | 27,472 | none |
| Defaults are safe. | 328 | none |
| Questions, estimates and Prometheus's API keep the same promises. | 139,533 | none |
| Everything recovers, and nothing crashes. | 17,304 | 4, all ZooKeeper's exception |

Another 3,698 cases were excused or too uncertain to judge. No withdrawal or page was late, which supports the guess that starved cores caused those of version 13.

## The breaches

| rule | seed and count | cause |
| --- | --- | --- |
| `ended_pages_stay_ended` | 755201: 3 | **New, [4420](bugs/bug-4420-faults-from-the-last-check.md).** A coordinator that returned from a cut closed the pages of a region that was still cut off. A unit test shows the cause. |
| | 755201: 2 | Two pages came back 0.3 s after their end, and ended again 1 s later. One coordinator's packets were delayed by up to 150 ms. That fits a [held start](../docs/guarantees.md#what-no-design-can-see), but the record does not show who posted. |
| `pages_are_kept_firing` | 755209: 1 | **New, 4421.** After an outage of the catalog, a page was kept for 5 s and not 12. |
| `dead_host_alerts_fire_truly` | 755206: 6, 755207: 4 | **New, 4422.** Each is one beat, at which a dead server returned. |
| `pages_end_only_on_evidence` | 755206: 1 | **New, 4423.** A page ended while a server that it named was silent. The manual excuses that server. |
| `healthy_hosts_page_nobody` | 755209: 2 | 4242. Both relays were cut off from 1 s before the beat until 0.4 s after it. |
| `no_tolerance_covers_a_groups_last_server` | 755201: 5, 755209: 7 | 4240, by its signs. Each case was one instant, beside a pause of relays or as a server's cut healed. |
| | 755205: 6 | Probably 4240. A server was paused while its relays were cut off, and groups were left out for 7 s. It was not traced. |
| | 755207: 35 | A server was cut off just as its relays and every coordinator restarted, so it had no last report. [The manual](../docs/queries.md#the-rule-for-tolerances) then lets the listed groups be judged, which the rule does not know. The answers had `act_on` for 10 s. No alert was clear in any of the 53. |
| `partial_counts_no_others` | 755201: 1 | 2302, by its signs, in a new query's first answer. |
| four rules of windows | 755206: 228 | **The recorder's,** as below. |
| `zookeeper_logs_no_exception_while_it_starts` | 755205: 2, 755208: 2 | The known exception in a log, which does no harm. |

**The windows looked like wrong bounded answers.** Agent a0 restarted cleanly, and its reads on either side were 0.84 s apart. [The manual](../docs/series.md#what-an-agent-remembers) says that every window goes on if no read was skipped,
but the recorder lets only rates and offsets cross a restart. So it left a0 out of the truth. To trace this, a scratch copy let any window cross a restart of under 1.5 s, and judged the same record. All 228 went, and the other seven stayed.
Nobody else has read that copy, and the tables give the unchanged rule's counts.

## Forgeries

Of 131 breaches that were forged in the first three records, 130 were noticed. The other was for `what_was_heard_between_beats_is_remembered`, which is only a second name for a rare case of `silence_clears_no_alert`.
Both have the same forgery, which was noticed under the latter name. So nothing shows that the rare case would be noticed.

## What was not covered

- Each record has about 30 servers and lasts a few minutes. This says nothing of full size, long links, wrong clocks or long runs.
- No alert was shed in the overload, so the order of shedding was not tested.
- The recorder still does not check servers that join during a drill, a coordinator's loss inside a cut, admission, `reported` of a window over answers, or the history's transitions and hours. It has no StatsD or OTLP senders.
- Upgrades, packages and the scripts of earlier bugs were not run again.
- The rule for a cut-off site's roster is [looser than its promise](changed-checks.md#a-second-reading-of-the-recorder-the-late-agent-and-the-audit). It excused nothing here, since in all five cuts it gave the same rosters as the old rule.
