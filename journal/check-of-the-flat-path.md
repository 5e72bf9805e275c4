# The check of the flat path

This check of [the flat data path](flat-data-path.md), [shared terms](shared-terms.md), [agents' memory](agents-remember.md) and [questions](questions.md) is independent of the code.
**Its scenarios found two wrong answers after a daemon's restart, and a question that disabled standing queries. All three are mended.**
Its seven recorded runs lost no write, but none was free of breaches, and all came before those fixes.

## What is promised

[The earlier promises](check-of-the-redesigns.md#what-is-promised) stand, and these are new.

- **Keys.** Numbering keys, and renewing their tables, changes no answer.
- **Sharing.** Any coordinator answers any query. An alert has two answerers, and misses no beat when one fails.
- **Late reports.** A report that comes after its lease counts, in an answer that is widened and usable. With fewer heartbeats, a silence still shows within 3 s.
- **Shared terms.** A query for one customer has the members and the value that it would have alone. A server with over 500 values is missing for only a beat or two.
- **Memory.** A new window is what it would be if its query had been put 15 minutes earlier. A checkpoint counts only if it is whole, recent, and of this server and boot. A window whose samples may be lost is unknown, but a rate bridges a short restart.
- **Questions.** They keep a query's promises, use only what standing queries leave, and are in no list, watch, scrape or backup.
- **`for`.** No beat is left out of its last 10 s.

## The runs

Each had four cores, which it shared with builds, the scenarios below and other runs. The load average was between 24 and 131, on 32 cores. Every run is listed, and none was repeated.
A, F, G and J are [the earlier check's letters](check-of-the-redesigns.md#breaches-of-rules-that-the-design-no-longer-has).

| commit | run | seed | answers | breaches |
| --- | --- | --- | --- | --- |
| 6cf9af7c | recorder, 7 coordinators | 16201 | 271,552 | 96 counts (A); 212 of pages (F); 3 starts (G); 130 intervals (M); 400 members (N); 2 clearings (R) |
| 6cf9af7c | recorder, many keys | 16202 | 165,213 | 49 of pages (F); 2,504 intervals and 1 history (M); 73 withdrawals (P); 6 clearings and 1 end (S, T); 12 recoveries (U) |
| 23daf006 | recorder, 6 coordinators, more ambushes | 16203 | 286,223 | 48 counts (A); 46 of pages (F); 14 intervals (M); 1,437 members (N); 447 withdrawals, 3 late pages and 1 read (P) |
| 23daf006 | recorder, few queries, more lags and relabellings | 16204 | 24,988 | 8 withdrawals (P) |
| 23daf006 | recorder, 40 ms of jitter, on eight cores | 16205 | 238,883 | 69 counts (A); 270 of pages (F); 167 intervals (M) |
| 6cf9af7c | audit, series | 16211 | 33,744 | 42 of 44 checks pass. After all coordinators were killed, 3 pages started and 4 ended 5 to 17 s after they were due (J) |
| 23daf006 | audit, daemons | 16212 | 164,460 | 15 of 17 pass. 136 bystanders, of which 132 were at one beat after the nests were put (977); one 503, counted twice (P) |

C is gone: none of 412 firings crossed a beat at which its condition had failed. B did not show, but the runs had only five restarts with new labels.

The judge of the series first crashed, on the page of a random query that a disk's fault had put. It now leaves those out of the incidents, as it does the other random queries, and the same record was judged again.

### Starvation

That is the inferred cause of these, and of J. There was no control on an idle machine, so a slowness of the product's own is not ruled out.

- **M.** At 15 instants, intervals did not hold the recorder's truth, and some were bounded. The recorder assumes that a daemon takes in a page within 0.5 s of its being served.
  All 2,815 hold if each daemon may still have had the page before. The entry of history is of one of those instants.
- **N.** The recorder takes a daemon's page for stale after 2.5 s. Reads were then up to 10 s apart, and [a slow read stands for longer](../docs/agent.md#exporters). Every one names only daemons.
- **P.** The command line withdrew answers late, mostly by under 0.5 s and at worst by 4.5 s, and printed one after it had expired. One page started 10 s after its alert had fired, and two ended late. Two reads ran out of time.

### Rules that the checks do not know

- **A and F** are as before. With `leeway_page` taken out of the records, no page is lost.
- **G.** Three pages started 9 to 18 s after their conditions had last held, at the end of a minute's outage. No watcher was told of those firings, so the cause is inferred.
- **R.** A `for` was clear over those that reported, whose mean had truly failed a beat before. The recorder counted a server that was still joining.
- **S.** A server went over its threshold only after it was cut off, and counted as it was last heard.
- **T.** An alert was clear over the others at an instant when the server at fault was still unknown. That answer was given 0.5 to 1.6 s after the server was well again.
  A relay recalls its newest value, so "last heard" means by the time of the answer, and not of its instant.
- **U.** Two queries had over 1,000 groups, and said so.

## Scenarios

These used real processes, but for the last.

| scenario | result |
| --- | --- |
| A metric first appears after the last checkpoint, spikes and leaves the page, and the daemon is killed. | **Wrong.** An alert on `max_over_time` went from firing to bounded and clear, with the spike 8 s old. A torn checkpoint lost such a metric too. After cf0669e9 the same script gives unknown. |
| The checkpoint of a clean stop is put back after a later run has read a spike. | **Wrong.** A maximum was bounded at 10 with 1,000 in its window. Since cf0669e9 no such function bridges any restart. That fix was read, and the script was not run again. |
| `sum by (customer) (m)` is asked twice beside 260 queries for single customers, while two servers have over 500. | **252 standing queries were unusable** for the remaining 70 s, and 133 of them said `no_series` of series that existed. After 3962167f, all of a smaller set of 62 stayed bounded. |
| A checkpoint is cut short, has a bit flipped, or is another server's. | Each was refused with its reason, and the server was missing. |
| Windows are filled across a failed input, a long gap, a reset, an absent series and a relabelling. | Each held the true value, or was unknown. |
| Servers pass 500 keys and come back, with names such as `a.b` and `(x`, and a relay is killed. | No interval was wrong, and each change cost at most two beats. |
| 150 clients ask 870 questions in 20 s. | All were answered, and none showed in a watch, a backup or eight other lists and scrapes. The standing queries were widened for two beats of 17. Whether the questions or the machine's load did that was not traced. |
| Six of seven coordinators are killed, with 12 alerts firing, 12 in their `for` and 12 about to fire. | No page ended or started twice. The new ones came in 2.6 s, and the waits ended on time. |
| A copy of the build renews sessions' key tables at about every other digest, and finds every table crowded. | `simulate --series` kept every promise on the 30 seeds from 1630001. |

## What was not checked

The audit's drills, storm, attacks, relapses, applications and upheavals were not run, nor were long links or the recorder's forgeries. The series again missed the forgeries of `reported_is_true` and `revisions_are_current`.
No recorded run asks a question, keeps a checkpoint or is of the final code.
