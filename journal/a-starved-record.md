# A record of a starved cluster

An independent recorder ran 27 servers and three coordinators under faults, with too little processor time, on version 15 before its release. Eleven of its checks broke.
They were traced from the record and the code. The run was not repeated, on this code or on the last release. No breach was a wrong value or verdict.

| check | breaches | finding |
| --- | --- | --- |
| `tolerant_alerts_with_for_clear_truly` | 5 | **The check is wrong.** It looks at no beat earlier than 30 s before the faults, and these answers are from 50 to 55 s before them. Two of the three alerts had failed in their window over all the members (1,037 against 1,100). The third had failed over those that reported (at most 1,057 against 1,300), with two missing and two tolerated. With the check's limit at 120 s, it finds a failure for each. This says nothing of bug 4260. |
| `reported_of_partial_windows_leaves_out_the_missing` | 11 | **The intervals are true.** The groups have no `reported`, and are not usable. At two beats, `lo` counts a daemon that was heard, had a whole window, and is yet named as `warming_up`. The check excuses only a partial window. With that daemon the truth is 157.2 to 160.1, where `lo` is 156.6 and `hi` is open. Why it is named was not traced. Earlier releases broke this check too, and known issue 2302 is alike. |
| `windows_lack_only_tolerated_steps` | 24 | **The intervals are true, and their form is new.** A count of ten steps that lacks four is certainly 6 to 10, which this query's bound allows. Since the mend of bug 5352, a late zone opens the ends of such an answer and gives its interval as `reported`, with `act_on`. It still allows for every missing step. Neither the check nor [the table of gaps](../docs/windows.md#gaps) foresees that. |
| `summaries_stand_in_only_where_no_answer_is_kept` | 449 | **The product is wrong:** [bug 7190](bugs/bug-7190-a-mixed-summary-beside-unavailable-answers.md), which is not new. |
| `the_history_keeps_a_usable_answer` | 1 | **Not settled.** Only one coordinator was seen to answer the beat. Another's history has a bounded point 0.4 s later in its place, and no gap, which may be why it gave no peer's point. An earlier release broke this check too. |
| `answers_go_on_without_the_catalog` | 33 | **Probably starvation.** All are in four beats, in which a coordinator lost the catalog's quorum with no fault in force, and zones were silent. The answers said so. |
| `pages_start_within_4_s_or_behind_a_fault` | 26 | **Probably starvation.** The pages came 4.0 to 6.2 s after their beats. They were not traced one by one. |
| `valid_writes_are_accepted` | 9 | **No write was refused or lost.** `leeway apply` ended with the code 5, and said that the catalog had not confirmed it in time. The recorder then read the nine rules, and counted each absent one as a refused write. |
| `clients_withdraw_in_time`, `clients_give_nothing_expired` | 991, 1 | **Starvation.** All are the command line's. In those that were read it was late by some tenths of a second, and had waited about that long for a core. |
| `no_bug_is_logged` | 3 | **ZooKeeper's own.** Its `CertificateVerifier` throws if a handshake fails while the member is not serving. Each member logged that within the same 30 ms, just after one had failed to reach its leader. |
