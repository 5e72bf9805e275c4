# The audit after threads, regions and windows

The audit had hardly run since 295e4b20d. This entry has its runs on the product that has since gained threads, shedding, answers without the catalog, pending writes, cut-off regions, a timeline and windows.

**No whole audit was run, and not every part passed.** No run lost a write or a page, and no interval missed the true value.

## How they ran

Two parts ran at a time on eight cores, which other builds and the judging shared. Those cores were usually 5 to 25% idle, and 0 to 5% while coordinators started or a burst of queries was put. The idle share was sampled every second.
Each part was judged alone. Over all the runs, each of the 163 checks looked at something and noticed its forgery at least once. `moves` upgraded from fb4b3ceaa.

The first two runs were stopped after half a minute. The audit gave its coordinators no `state_dir`, so all its clusters shared one folder in the user's home.

"Then" is the result once [the audit's own mistakes](changed-checks.md#from-the-audits-runs-after-threads-regions-and-windows) were corrected, and the checks concerned were run again on the same record.

| build | seed, links | part | checks kept | then | causes |
| --- | --- | --- | --- | --- | --- |
| fb4b3ceaa | 42001, near | storm | 70 of 74 | 73 | pending; paged unseen; late flag |
| | | drills | 67 of 74 | not judged again | pending; witnesses; overtaken |
| | | living | 27 of 30 | 30 | early change |
| | | daemons | 14 of 17 | 16 | early change; burst |
| | | series | 44 of 45 | | slow start |
| | | attacks | 80 of 83 | 82 | claimant; burst |
| | | outages | 51 of 52 | 52 | evaluator behind |
| 1d2f071c1 | 42001, near | moves | 24 of 25 | 25 | backups |
| | | relapses | 28 of 28 | | |
| | | applications | 28 of 28 | | |
| | | upheavals | 23 of 24 | | old hello |
| fd72311f9 | 42003, near | drills | 76 of 76 | | |
| | 42002, lossy | outages | 52 of 52 | | |
| | | storm | the judge crashed, and then 78 of 79 | 79 | witnesses; paged unseen |
| | | series | 44 of 45 | | slow start |
| | | living | 30 of 30 | | |
| fd9f107d2 | 42002, lossy | drills | 77 of 79 | | slow failover; late list |
| | | attacks | 80 of 83 | | burst; far owners |
| | | daemons | 15 of 17 | | in doubt |
| | 42003, near | upheavals | 23 of 24 | | old hello |
| fe24b3d26 | 42003, near | outages | 53 of 54 | 54 | unborn query |
| | 42004, near | upheavals | 24 of 24 | | |
| | 42002, lossy | moves | 25 of 25 | | |
| | | upheavals | 24 of 24 | | |
| 39847638e | 42003, lossy | daemons | 14 of 17 | | three at once |
| | 42002, lossy | applications | 28 of 28 | | |
| | | relapses | 27 of 28 | | three at once |
A first trial of `outages`, at the lowest priority, put no costly query since all were too long. Its coordinators shed 155 others all the same, for lack of processor time.

## The causes

| cause | whose | what happened |
| --- | --- | --- |
| in doubt | the product's, [4201](bugs/bug-4201-unread-exporter-widens-gauges.md) and [4202](bugs/bug-4202-server-in-doubt-is-no-member.md) | 29 answers named a restarted daemon as missing from a gauge that it lacks, and left it out of `members`. The first bug is mended. |
| burst | crowding, 977 | For one to three beats after hostile or nested queries were put, or hogs began to report, 284, 1,324 and 1,390 bystanders' answers were not whole. Those that were read were `source_silent` or `source_late`. The cores were 0 to 5% idle. No control ran on idle cores. |
| slow start | crowding and distance, 1141 and 601 | After all seven coordinators were killed, three pages ended 0.1 s after the 18 s allowed, with the cores 0 to 2% idle. Over lossy links one page with a `for` came 1 s late, and the coordinators had taken 9 to 15 s to serve. |
| far owners | the product's, 601 | After a restart of everything, the far coordinators served after 17 s, and had their zones back after 22 s. Until then near ones had those zones, whose relays declare no clock. So 11 tight queries were `clock_uncertain` until 25 s, and one agent's doubt stayed at 20 ms. |
| slow failover | the product's, 603 | After a far coordinator was paused, 314 watches were whole again after up to 4.7 s, where the target is 4. The cores were a fifth idle. |
| late list | the product's, 603 | While a zone was stranded, two queries of other zones' racks were widened for its list at one beat, and an answer between beats overtook the better one. |
| late flag | crowding | One watch heard of a silence 33 ms after the 3 s. The cores were 5% idle, and the host took a fifth of their time. |
| three at once | crowding, by a mistake in starting the runs | Two more clusters started on the same eight cores as the hogs began, and the cores were 0 to 2% idle from then on. The coordinators shed queries, 28,925 bystanders' answers were not whole, 56 reads were slow or failed, and one page had not ended after 18 s. The earlier lossy run had none of those. No answer had the miscount of 4201. In `relapses`, 96 bystanders' answers of one beat were not whole, and those that were read were `source_late`. There was no time to repeat either. |
| pending | the audit's | It compared a query's `pending` too. |
| witnesses | the audit's | It demanded that nothing is confirmed without the catalog and a coordinator, and that a cut-off region's own clients see its servers as silent. |
| paged unseen | the audit's | It did not know that a tolerant alert which starts without the catalog pages, but is answered as unknown. |
| early change | the audit's | Answers went by a retirement and by maintenance up to a beat before their `effective_us`. One write had waited for the catalog, and the other for a witness. At first this looked like a wrong interval, since no roster of the audit's fitted the answer. |
| overtaken | the audit's | A bounded answer of 0.9 s after a beat overtook the beat's, and was not taken for it. |
| claimant | the audit's | A dead server and a thief with its id are one missing member. |
| backups | the audit's | Backups now hold profiles, and a gauge with no value stays unchecked after a restore. |
| old hello | the audit's | Relays no longer answered its packets, so one drill did nothing. A first correction raised the version, but did not encrypt. |
| evaluator behind | the audit's | The new check of blamed zones took one coordinator's threads to be in step. In the overload an evaluator was 0.4 s behind. It now judges only queries of gauges. |
| unborn query | the audit's | The new check of backups wanted a query in them before it was put. |

In `upheavals` the member with the gap never led, in any run.

## The part for outages

The older parts had a short outage of the catalog (`drills`), regions that part (`storm`, on lossy links only), and queries that are shared among coordinators (`series`). None had an overload, evaluators, history or windows over answers.

- **The overload** had to be real on a machine of any size, without starving the agents. Costly queries alone would saturate four cores and not 32. Pausing the coordinators for most of each moment would slow their handshakes and heartbeats as much as their queries, and is bug 1630.
  So the four coordinators are confined to one core, and are given formulas over one shared sum until they shed. Only that way was tried. They shed up to 539 queries, no alert was among them, and pages came and ended in time.
- **Shedding was slow to bite** in the first run. For about 15 s the status had little or no headroom, and only 11 or 12 queries shed. No check limits that, since the manual gives no time.
- **A summary of the history** was first held to every beat until its `expires_us`, and five failed. That instant is when its last answer expires, 3 s after that answer's beat. The manual was unclear, and is corrected.

## What the simulation found meanwhile

414 seeds ran to try the restored invariants, with eleven of the hardships. One found [bug 4200](bugs/bug-4200-notice-names-another-server.md). Seed 2024, with `--large --series` and the hardships `MANY_THREADS` and `CUT_REGIONS`, failed `Recovery` for a twin at 1d2f071c1, and was not traced.
