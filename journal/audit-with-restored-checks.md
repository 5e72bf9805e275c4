# The audit with its restored checks

[Some eased checks](bugs/bug-1686-looser-checks.md) of the audit and the bench were restored. This entry has their second reading, and every run since.
**No whole audit has passed.** No run lost a write or gave a wrong interval.

## The second reading

| check | verdict |
| --- | --- |
| `doubt_recovers` | Stricter than it ever was. No client sees a cover's length, so all of it over 1 ms counts as doubt. |
| the claimants | A dead server no longer gets a claimant's range. But one group that lacked a claimant excused the others of its answer, if they were unavailable or widened with nobody missing. Each group is now judged. Seed 22101 has the same breaches either way. |
| the senders that split | As strict as before the easing. |
| the parts' timeouts | As strict, but for lossy upheavals. |
| the bench's lag | As strict. It counts from the first step. |
| an expected server's range | Looser. It follows [the manual's new rule](../docs/membership.md#the-inventory), and goes by the audit's own record of enrolments. |
| `zone_silent` with nobody missing | Looser. Any `unheard_zones` in the answer excuses that reason. Only the checks of bystanders and of recovery limit when it may be given. |

## The runs

Each had five cores, which builds and tests shared at a lower priority. The idle share of those cores was sampled every second.

| commit | seed, links | part | checks passed | causes |
| --- | --- | --- | --- | --- |
| 33462715 | 22101, near | attacks | 76 of 81 | burst; untrue reasons; isolated; late withdrawals; doubt |
| | 22102, lossy | storm | 76 of 77 | doubt |
| | 22103, near | storm | 73 of 74 | doubt |
| | 22104, lossy | upheavals | not finished | kept leader |
| | 22107, lossy | upheavals, cut to its last drill | 23 of 24 | A check needs one of the drills that were left out. |
| just before b1a9289a | 22108, lossy | storm | 73 of 77 | unnamed zones; isolated; untrue reasons; late target; doubt |

The bench ran at 33462715 with `--series --living --sources 1000 --queries 200 --seconds 40 --warmup 70`.
With seed 22106, beside a whole run of CI, it had no offence. It failed for a lag of 4.8 s (611), and for 7 unacknowledged writes that were not traced.

## The causes

| cause | whose | what happened |
| --- | --- | --- |
| doubt | the product's, 1501 | 272 of 305 agents, and 37, all and 184 of 298, never came within 12 ms. In the first three runs the worst had 26 ms. By reading, a cover that has grown to 15 ms shrinks only to 11 in the ten calm beats, and the proof of time adds 5 or more. The audit adds 3 ms or more, by which its gauge is stale. |
| burst | the product's, 977 | After the hostile queries, 2,160 bystanders' answers were not whole, over four beats. The cores were 0 to 5% idle as each began. No control had more. |
| untrue reasons | the product's, 1521 | 798 answers of old queries said `warming_up`, at three of those beats and at one after all coordinators had restarted. In seed 22108, 500 did at two beats, while a coordinator was cut off from the relays. |
| isolated | the audit's | A coordinator that had just restarted gave `unavailable` and `zone_silent` for two queries with no members, five times in two runs. One that has heard nobody says so of every query, but the check wants a missing member. It is unchanged. |
| late withdrawals | crowding, 976 | The Python client withdrew 6 answers too late, at two instants, while the cores were 0 to 2% idle. |
| unnamed zones | the product's, [2210](bugs/bug-2210-python-drops-unheard-zones.md) | Mended since. |
| late target | not traced | At one beat, one watcher heard of silences in 82 cases up to 36 ms after the target of 2.9 s, but within 3 s. The cores were about 10% idle, and a build shared them. |
| kept leader | the audit's | The drill paused the catalog's leader for 12 s, and waited for it to rejoin. But it was still leading, and both others followed it within 2 s. The drill now accepts that. |

In that last case the far member had not yet caught up with the leader, which was 2 s old. It waits 14 s for a stalled copy over such a link, which would explain why nobody was elected.
The manual gives an election up to 9 s. That has not been repeated.

**That drill proves less on lossy links.** It pauses the leader up to six times, so that the member with the gap leads. In both runs the far member was elected every time, and the drill went on without a word.

## A whole audit

Three parts ran at a time, each on four cores, beside a few builds at a lower priority. `moves` upgraded from 524638c42.
Each part was judged alone, so a check that had nothing to look at, or missed its forgery, failed none. No run lost a write, and no interval missed the true value.
"Then" is the result once [the audit's own mistakes](changed-checks.md#since-149041e4) were corrected, and the checks concerned were run again on the same record.

| commit | seed, links | part | checks passed | then | causes |
| --- | --- | --- | --- | --- | --- |
| 5a7351c9 | 24201, near | drills | 67 of 74 | 72 | late adoption; masked lapse; retirement; one expiry; a group's reason |
| | | storm | 73 of 74 | 73 | starting. The stricter check of reasons then finds 2420. |
| | | series | 41 of 44 | | slow start |
| | | attacks | 77 of 81 | | full cores |
| | | daemons | the judge crashed | 17 of 17 | text |
| | | living | 30 of 30 | | |
| | | moves | 24 of 25 | 25 | marks |
| | | relapses | 27 of 28 | | stalled fleet |
| | | applications | 28 of 28 | | |
| | | upheavals | 24 of 24 | | |
| 856c34df | 24202, lossy | moves | 24 of 25 | 25 | marks |
| 8bd260e0 | 24201, near, on eight cores | attacks | 80 of 81 | 81 | pins |
| | | series | 44 of 44 | | |
| | 24202, lossy | storm | 76 of 77 | | lent confirmation |
| | | living | 30 of 30 | | |
| | 24203, near | drills | 73 of 74 | | masked lapse. The adoption was in time. |
| | | storm | 72 of 74 | | late withdrawals; late flag |

Two storms of seed 22103 had run before these, on crowded cores. That at f11e97ad found [2370](bugs/bug-2370-late-zone-widens-every-group.md).
That at 4113317a showed 2420, and failed two checks that did not yet follow the fixes of 2370 and 1617.

| cause | whose | what happened |
| --- | --- | --- |
| late adoption | the product's, [2421](bugs/bug-2421-adoption-after-an-early-cut.md) | A regression, mended in 8bd260e0. |
| masked lapse | the product's, [2422](bugs/bug-2422-too-wide-hides-a-lapse.md) | Five watches of one query were told of a short silence only by `clock_uncertain`. |
| slow start | crowding | Seven coordinators started at once, twice, and were ready only after about 20 s, in which the cores were 0 to 3% idle. One page and four ends came late, and 41 watches recovered late. A coordinator's first seconds take as much processor time as at 149041e4. On eight cores the same seed passed, with a slightly later build. |
| full cores | crowding, 976 and 977 | 1,309 withdrawals were late, 2,575 bystanders' answers were not whole, 440 watches recovered late, and 10 agents doubted by up to 18 ms. The cores were mostly 0 to 3% idle in the three spans that were looked at. With the same seed on eight cores, and a slightly later build, none of that happened. |
| stalled fleet | not proved | Three servers were silent at one beat, which widened 38 answers. Their process set no value for 0.21 s from 52 ms after it, while the drill started other processes. The cores were 8 to 13% idle. |
| lent confirmation | not settled | A coordinator was cut from the catalog 0.2 s before a beat, and gave 504 true, bounded answers of that beat. The catalog had its quorum, and the fix of [603](bugs/bug-603-bystanders-on-long-links.md) lets a peer lend its confirmation. The next beat was widened. `no_quorum_no_bound` forbids that, and is unchanged. |
| late withdrawals | not proved, perhaps 976 | The Python client withdrew 135 answers up to 0.21 s after their expiry, at two instants. The cores were 1 to 32% idle. |
| late flag | not traced | Two watches of one query heard of a silence 50 ms after the target of 2.6 s. The cores were a third idle, so it is not put down to crowding. |
| retirement | the audit's | Four answers still counted a dead server as missing, 0.25 s after the audit took it to be retired. That failed four checks. The standby's search, which mended 2053, takes longer than the drill's `retire_after` of 4 s. |
| one expiry | the audit's | A beat of the new lease expired at the same instant as one of the old lease would have, and was taken for it. |
| a group's reason | the audit's | A group said `source_late`, while its answer gave another group's `too_wide`. |
| starting | the audit's | A forged token got a 503 from a coordinator that served nobody yet, and not a 401. |
| text | the audit's | The restored check of claimants could not read a query that is given as text. |
| marks | the audit's | After a restore no range is assumed of the dead server, as the manual says. The check wanted both backups equal. |
| pins | the audit's | The new check of 2420 wanted zones named that their pins rule out. |

## The parts that had failed

Each ran once, alone on four cores, with seed 25901. Builds and tests shared those cores at a lower priority, and for three minutes a small cluster ran beside the upheavals. No run lost a write or gave a wrong interval.

| build | links | part | checks passed | then | causes |
| --- | --- | --- | --- | --- | --- |
| 0414671e | near | relapses | 28 of 28 | | |
| the same, with the fix of 2422 | near | drills | 74 of 74 | | |
| | near | storm | 72 of 74 | 73 | own queries; late withdrawals |
| | lossy | upheavals | 24 of 24 | | It took 19 minutes with its judging. The member with the gap never led, so that drill proved less. |

| cause | whose | what happened |
| --- | --- | --- |
| own queries | the audit's | A coordinator that had heard nobody answered seven of the queries that name an alert's servers. The check knew no selector for those, and wanted every zone named. Each had named all that its alert selects. |
| late withdrawals | not proved, perhaps 976 | The Python client replaced two answers 118 ms after their expiry, where 100 are allowed. Both were widened, with no `act_on`. It had begun on time, and withdrawn 62 others within 40 ms, and then recorded nothing for over 40 ms. The cores were 10% idle in that second. |

## The final code

The product changed again after these runs, and [the other parts](#the-other-parts) ran then.
Each part ran once at 8b587f37, on four cores, with seed 25902 and near links. `moves` upgraded from 149041e4, whose protocol is version 9. No judged run lost a write or gave a wrong interval.
There was no time for `drills`, `series`, `attacks`, `upheavals`, lossy links or any control.

| part | checks passed | causes |
| --- | --- | --- |
| living | 30 of 30 | |
| applications | 28 of 28 | |
| daemons | 16 of 17 | bystanders |
| moves | 24 of 25 | emptied windows |
| storm | 73 of 74 | late withdrawals |
| relapses | not finished | It was stopped for lack of time, and not judged. |

| cause | whose | what happened |
| --- | --- | --- |
| bystanders | crowding, 977 | `bystanders_stay_bounded` had 140 breaches: 35 queries at four watchers, all of the beat 1.8 s after one credential began to put nested queries. Those of the watcher that was read were true and `source_late`, with nobody missing. Each process of agents had stalled for 0.17 to 0.26 s within 1.5 s of that beat, against 0.02 s at most three beats earlier. It is no regression: on three busy cores, the same seed failed at the same beat at 525e24b5 (236 breaches, over two beats) and at 0414671e (144, and two in the drill before). |
| emptied windows | the product's, [2670](bugs/bug-2670-upgrade-empties-windows.md) | All four watchers had a rate `warming_up` after its agents were upgraded. |
| late withdrawals | not traced, perhaps 976 | The Python client did not withdraw 153 answers in time. The eight that were read were bounded, with `act_on`, and expired at one instant. |

In `moves` and `applications`, `writes_survive` and `reads_are_linearizable` missed their forgeries, so they prove less there. In those two and `living`, the check of bystanders had nothing to look at.

## The other parts

Each ran once at 4d4108bba, which is the final code. The judging of one part shared the next one's cores, at the lowest priority. No run lost a write or gave a wrong interval.
`living`, `applications`, `daemons`, `moves`, `storm` and `relapses` were not run at this commit, nor any other part over lossy links, nor any control.

| seed, links | part | cores | checks passed | causes |
| --- | --- | --- | --- | --- |
| 28051, near | series | 8 | 44 of 44 | |
| | attacks | 8 | 81 of 81 | |
| | upheavals | 4 | 24 of 24 | |
| | drills | 4 | 73 of 74 | held lapse |
| 28052, lossy | series | 8 | 43 of 44 | back after a pause; back after a restart |

| cause | whose | what happened |
| --- | --- | --- |
| held lapse | the product's, a cost of the fix of [2422](bugs/bug-2422-too-wide-hides-a-lapse.md) | `silences_are_flagged_soon` had five breaches, all of one `topk` by site at one beat. Two servers were cut off for 2.1 s, and came back just before that beat's evidence was due. The ranking was `too_wide` and `late`, and came 1.02 to 1.12 s after the beat. That was 76 to 174 ms after the target of 2.6 s, but within the 3 s promised. The other steady queries told of them in time. By reading, it waited for a probe until the deadline, since nobody was missing any more. The cores were 5 to 30% idle. It was not repeated. |
| back after a pause | the product's, as in 1613 | `no_alert_is_false` had six breaches. Two were pages that ended 0.6 s after all seven coordinators resumed from a pause, and came back 0.7 s later, with their old starts, for 2.8 s. |
| back after a restart | the product's, [2805](bugs/bug-2805-ended-page-returns-after-a-restart.md), not traced | The other four were one zone's pages, whose trouble had ended 1.1 s before all seven coordinators were killed. They ended 8.4 s after the restart, and came back 0.2 s later, with their old starts, for 2 s. No coordinator was paused then. It was not repeated. |

Some checks prove less than their passes suggest:

- In `upheavals`, the member with the gap never led, though the links were near. The other member was paused six times, and was elected again each time. So no log with a gap was passed on.
- `writes_survive` and `reads_are_linearizable` missed their forgeries in `attacks`, `upheavals` and `drills`. The forgery removes a query that only the storm puts. Both noticed it in `series`.
- In both runs of `series`, `reported_is_true` and `revisions_are_current` missed their forgeries. On near links, where that was traced, there was no answer to forge.
- 27 checks had nothing to look at in `attacks`, three in `drills`, and one each in `upheavals` and the lossy `series`.

`testing/upgrade/upgrade.py` passed from 0414671e, and lost no query, source or page. The protocol's version is the same, so it left out its upgrade under writes.
