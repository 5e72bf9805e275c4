# The last check

An independent test of 4d4108bba, on one machine of 32 cores that other checks shared. **The fix of bug 2795 came later, and none of these runs has it.**

## The recorder

It records clients under faults on real processes, checks the record against the promises, and then forges breaches to see whether its checks notice. Its latest changes had [a second reading](changed-checks.md#the-recorder-before-its-last-runs).
Each seed had 90 s of faults, or 50 s with many keys. Four ran at a time on four or five cores each, while earlier records were checked on the same cores at idle priority.
The machine's load was about 130 for most of that time.

**No write was lost, and no interval was shown to be wrong. But only two seeds had no breach, and 2 of 1,162 forgeries went unnoticed, so both aims were missed.**

| seed | options | breaches | forgeries noticed | not made |
| --- | --- | --- | --- | --- |
| 98001 | `--coordinators 7 --more-faults` | 520 late withdrawals, and four revived pages | 125 of 125 | 1 |
| 98002 | `--clocks --more-faults` | none | 123 of 123 | 0 |
| 98003 | `--many-keys` | 286 late withdrawals, and two expired answers | 112 of 112 | 5 |
| 98004 | `--sparse --clocks --more-faults` | none | 89 of 89 | 4 |
| 98005 | `--jitter 20` | 261 late withdrawals, a healthy server's page, and a window that stayed too wide | 127 of 127 | 0 |
| 98006 | `--focus relay cold_start` | 183 late withdrawals | 124 of 124 | 1 |
| 98007 | `--more-faults --focus swap enrol relabel retire take_out` | 647 late withdrawals | 120 of 121 | 1 |
| 98008 | `--sparse --coordinators 7 --jitter 10` | 46 late withdrawals, and three of `partial` | 91 of 92 | 3 |
| 98009 | `--focus ambush fail_target restart_daemon` | 31 of windows across a restart | 124 of 124 | 0 |
| 98010 | | one of `partial`, and an exception in a log | 125 of 125 | 1 |

A forgery is not made if the record has nothing that it would falsify.

| breach | what is known |
| --- | --- |
| a healthy server's page | **Not traced.** `leeway_source_up == 0`, with no `for`, fired for one beat, and its page stood for 3.4 s. No coordinator had that server's report of the beat, though its daemon hardly waited for a core. One coordinator was restarting and another rejoining. Two neighbours were late at that beat, and a whole zone at the next. Every packet passed through the recorder's one delaying process, which was not ruled out. One control of that seed, on eight cores, had no breach of any kind. A seed does not fix the timing, so that settles little. |
| revived pages | Four came back together, under a second after their ends. Three ended again 3.5 s later, and the fourth's alert was firing again. One coordinator had just been restarted and paused, and was answering 2 s late. A slow first post of its own would fit [1613](bugs/bug-1613-paused-sender-revives-a-page.md) and what is left of [2272](bugs/bug-2272-first-post-revives-ending-pages.md), but **the record does not show who posted.** |
| windows across a restart | A mistake of the checker, which lets only rates and offsets go on. A daemon was read again 1.48 s after its last read, within the one and a half intervals in which [every window goes on](../docs/series.md#what-an-agent-remembers). The checker left that server out. With its recorded samples, the flagged values are right: no resets, and a sum of maxima of 7,036 + 119. |
| late withdrawals | [976](bugs/bug-976-late-withdrawals.md). Each client had waited 0.3 to 1 s for a core. They were up to 1 s late, or 3.4 s across a pause of 3 s. |
| expired answers | 976 too. One came after a wait of 0.5 s for a core, and the other was the first event after the client's pause. |
| a window that stayed too wide | A sum of `delta` over a minute, of spiking gauges. It was too wide before any fault too, which fits 1664. |
| `partial` | One too high in answers with missing members, which fits 2302. |
| an exception in a log | ZooKeeper's own `CertificateVerifier` threw a `NullPointerException` in a catalog member that had been muted and was not serving. That member was following 0.9 s later. |

Neither unnoticed forgery was a provable breach. In 98007, `dead_host_alerts_clear_truly` had one firing to make clear, and its server had just been started again.
In 98008, `clients_withdraw_in_time` cut a client's stream where it held only unavailable answers. Seven coordinators and the catalog had restarted on four cores, and its usable answers took about 30 s to return. That fits 1141, and no check flagged it.

## The bugs' scripts

**Only one script ran on the final code.** The developers ran the 143 of 149041e4 at 9979f6aaf, on crowded cores, and 140 were clean. That was before the fixes of 2775, 2780, 2785, 2786, 2790, 2791 and the rest of 2722.
The scripts of record/ and of `--earlier` were not run again.

| not clean at 9979f6aaf | why | control |
| --- | --- | --- |
| pages/p22 | It stops at "neither should have fired yet", as before. At 8b587f37e its condition truly held for 37.8 s, of which two beats were unheard at first, so `for 30s` rightly fired. | A copy whose condition fails in those beats never paged at 8b587f37e. |
| storage/k1603 | Its control passes, and then its set-up times out where it waits for the cloned folder to run alone, as before. It counts as showing only because the traceback quotes the word for a symptom. | A copy that goes on logged the folder's refusal to run, and kept all ten writes, at 8b587f37e. |
| clients/watch_stays_on_unhealthy_coordinator | It did not finish, in two runs. Its own proxy's thread died in `setsockopt`, on a socket that another thread had closed. | A copy that sets both sockets' options before it starts their threads was clean at 4d4108bba, in one run. All three watches had 28 usable answers of 28. |

## Earlier checks

None of these found a lost write or a wrong bounded interval. Each was by an independent test.

| commit | seeds | breaches | forgeries unnoticed |
| --- | --- | --- | --- |
| 525e24b59 | 97101 to 97107 | [976](bugs/bug-976-late-withdrawals.md), 1612, a false `value_too_large` (2722), one slow daemon and one mistake of the checker. Some pages were 4 to 7 s late on overloaded cores, and those seeds were not run again on idle ones. Two windows of a minute ended 97107 `too_wide`, which was not traced. | 3 of 809. Two were not provable breaches, and one was not traced. |
| 8b587f37e | 93001 to 93010 | Seven had none. 93002 had 1620, 976 and a slow daemon, on busy cores. In 93003 a `delta` over a minute ended `too_wide` under jitter, which fits 1664. 93010 found [2660](bugs/bug-2660-dead-target-is-clear-for-a-beat.md). | 8 of 1,156. All eight are noticed since the recorder was changed. |
| 0414671e9 | 92001 to 92011 | 976, 1612, 2302, 2501, a false `value_too_large` (2722), and [mistakes of the checker](changed-checks.md#before-the-last-check). | |

CI failed at 8b587f37e, on the seed that showed bug 2503. Beside the recorder, the test of 525e24b59 found [2724](bugs/bug-2724-only-the-first-term-was-guarded.md).

These were tried at 8b587f37e:

- **Scripts of earlier releases.** 119 of 120 were clean, and so was living/autoscale. lossy/SecondAskerIsLate takes the wrong constructor, and a copy that names the right one was clean. The other seven of living/ were not run, nor those that are [set aside](scripts-of-earlier-bugs.md).
- **Scripts of 149041e4,** with those of record/. 148 of the 152 that ended were clean, and time cut one short. Two of the four were p22 and k1603. clients/idle_questions and operator/o9 failed at a load of about 200, and each was clean in one run on less crowded cores.
- **A fresh clone.** The README's "Try it" worked as written, with no network and a warm cache of Maven's. `mvn verify` was not run there.

The developers' runs of `testing/upgrade/upgrade.py` passed from 149041e4 and from 0414671e9, both to c234d6eed. This test did not run it. `StoredDataTest`, in CI, opens each release's data.
