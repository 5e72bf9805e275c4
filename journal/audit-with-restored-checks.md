# The audit with its restored checks

[Some eased checks](bugs/bug-1686-looser-checks.md) of the audit and the bench were restored. This entry has their second reading, and every run since.
**No run passed.** None lost a write or gave a wrong interval.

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
