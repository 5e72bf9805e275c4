# The last check

An independent test of 8b587f37e, on one machine of 32 cores that other checks shared. **The fix of bug 2503 came later, and none of these runs has it.** CI failed at 8b587f37e, on the seed that showed that bug.

## The recorder

It records clients under faults on real processes, checks the record against the promises, and then forges breaches to see whether its checks notice. Each new seed had five cores and 90 s of faults, or 50 s with many keys.
No check found a lost write or a wrong interval.

| seed | options | breaches | forgeries noticed | not made |
| --- | --- | --- | --- | --- |
| 93001 | `--many-keys` | none | 112 of 112 | 5 |
| 93002 | `--coordinators 7 --more-faults` | One `for 20s` fired across a failure while killed servers exceeded its tolerance (1620). 165 of 65,034 withdrawals were late, in clients that had waited 0.3 to 0.6 s for a core ([976](bugs/bug-976-late-withdrawals.md), a stated assumption). A daemon that had waited 0.7 s for one took in two pages late. | 125 of 126 | 0 |
| 93003 | `--jitter 20` | One `delta` over a minute had not recovered at the end, for six clients. It was `warming_up` for 15 beats, and then `too_wide` for the last, which fits 1664. | 126 of 127 | 0 |
| 93004 | `--sparse --clocks --more-faults` | none | 84 of 85 | 3 |
| 93005 | | none | 126 of 126 | 1 |
| 93006 | `--focus relay cold_start` | none | 123 of 124 | 1 |
| 93007 | `--more-faults --focus swap enrol relabel retire take_out` | none | 122 of 124 | 1 |
| 93008 | `--focus ambush fail_target restart_daemon` | none | 121 of 121 | 2 |
| 93009 | `--sparse --coordinators 7 --jitter 10` | none | 85 of 87 | 7 |
| 93010 | `--clocks --more-faults` | A dead target's alert was clear for one beat too long. That is **new: [2660](bugs/bug-2660-dead-target-is-clear-for-a-beat.md).** | 124 of 124 | 0 |

A forgery is not made if the record has nothing that it would falsify. A fault in the script that shares out the seeds also launched 93001 and 93004 more than once. Those launches stopped at once, and recorded nothing.

**The aims of no breach and of no unnoticed forgery were both missed.**

| unnoticed forgery | seeds | what is known |
| --- | --- | --- |
| `tolerant_alerts_with_for_clear_truly` | 93002, 93003, 93007 | It turns a firing on `reported` into `clear`. In 93007 all 155 such answers were then forged, and none was noticed. So these records say little about wrong clears of tolerant alerts with a `for`. |
| `tolerant_alerts_with_for_fire_truly` | 93006 | Not traced. |
| `no_window_bridges_a_long_gap` | 93004, 93007, 93009 | It counts servers that were warming up, in at most 50 answers, whether or not they had a gap. In 93007 the check noticed 44 of 1,500 such forgeries of any widened window, and in 93009, 61. In 93004 it noticed none of all 353. |
| `widened_series_are_true` | 93009 | It gives `reported` as the whole interval, which can happen to be true. With all 422 such answers forged, the check noticed 20. |

### Earlier seeds

Another independent test ran eleven at 0414671e9. None lost a write or had a wrong bounded interval. Its changes to the recorder had [a second reading](changed-checks.md#before-the-last-check).

| seeds | breaches |
| --- | --- |
| 92001, 92008, 92009, 92010 | none |
| 92002, 92003, 92007 | only mistakes of the checker |
| 92004 | a false reason `value_too_large`, seen once and not repeated |
| 92005 | 976, and two mistakes of the checker |
| 92006 | 2501 and 1612 |
| 92011 | 1612 and 2302 |

## The bugs' scripts

| scripts | commit | clean |
| --- | --- | --- |
| of earlier releases, outside living/, seven at a time beside CI | 8b587f37e | 119 of 120 |
| living/autoscale, on six cores that were not idle | 8b587f37e | 1 of 1 |
| of 149041e4, mostly 10 to 13 at a time on seven cores | 8b587f37e | 148 of 152 that ended |
| all those, run by the developers | 0414671e9 | 149 of 153: all but n8, p22, k1603 and limits/l07, whose control failed on crowded cores |
| values, rules, pages, inputs and l07, run by the developers | c234d6eed | 66 of 67: all but p22 |

The other seven of living/ were not run, nor those that are [set aside](scripts-of-earlier-bugs.md).
Time cut short inputs/i18_senders_times_expressions_fill_the_heap. newcomer/n8 was clean this time, but its bug, 1822, is still open.

| not clean at 8b587f37e | why | control |
| --- | --- | --- |
| lossy/SecondAskerIsLate | It takes the first constructor of `MemberStatus`, which is no longer the one that it wants. It threw, hung and was ended, and so did a second run. | A copy that names the constructor is clean. |
| pages/p22 | It stops at "neither should have fired yet". But its condition truly holds for 37.8 s, of which two beats are unheard at first, so `for 30s` rightly fires. | In a copy, that alert paged after 33.4 s. One whose condition failed in those two beats never paged, and the copy is clean. A first copy stopped at a mistake of its own. |
| storage/k1603 | Its set-up times out, since the cloned folder now refuses to run alone. It counts as showing only because the traceback quotes the word for a symptom. | A copy that goes on logs that refusal, keeps all ten writes, and is clean. |
| clients/idle_questions | Its coordinators lost the catalog's quorum, while the machine's load was about 200. | Clean in one run on less crowded cores. |
| operator/o9 | It printed its symptom in that same overload. All three members were shown as down, where bug 1708 strands one. | Clean in one run on less crowded cores, with all five pauses. |

## A fresh clone, and stored data

The README's "Try it" worked as written, with no network and a warm cache of Maven's. `./leeway up` built the project and gave the console's address in 66 s on busy cores, and that page was served.
`ask` answered in 7 s, `query add` and `watch` gave the table that the README shows, and Ctrl-C left no port open. `mvn verify` was not run there.

The developers' runs of `testing/upgrade/upgrade.py` passed from 149041e4 and from 0414671e9, both to c234d6eed. It was not run at 8b587f37e. `StoredDataTest`, in CI, opens each release's data.
