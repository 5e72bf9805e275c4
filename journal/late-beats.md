# What a late beat costs

## The problem

With 60,000 living servers of series, `295e4b20d` was 88.9%, 0.1% and 2.3% usable in three runs, and `149041e4` 71%, 97% and 98%. A beat took about 1.2 s of 1.8 s,
so the machine was not the limit. Something made a late beat dearer than a timely one, and the cluster then stayed late. [Shedding](shedding.md) is the other half of the mend.

## How it was measured

A temporary patch of `leeway replay` charged each coordinator's simulated clock with its thread's real processor time, times a factor. That gives the real proportions of the work, which
the counted steps of `LoadedCluster` do not, but runs differ, and other work shared the machine. The workloads were `bench generate --series --living --seed 44012`.

**The regression.** With 20,000 servers and 5,000 queries and no charge, one run each:

| one coordinator's beat | `149041e4` | `295e4b20d` |
| --- | --- | --- |
| calm (beats 10 to 14) | 376 to 490 ms, 157 to 178 MB | 450 to 541 ms, 233 to 267 MB |
| while windows fill (beats 2 to 5) | 475 to 550 ms, 147 to 159 MB | 714 to 935 ms, 237 to 262 MB |

With 8,000 servers, following who held each series (`Holders`, `Unjudged`) was about a tenth of a calm beat. [Profiles](profiles.md) and last reports replace it.

**The trap.** With 8,000 servers a calm beat took 370 ms. After eight beats at a quarter of the speed, the next five took 780 to 920 ms each, though the cause had ended. Replays were 13% of that,
and digests were two to three times their size. With 4,000 servers and 2,400 queries, a cluster that had been 55% busy was still under a fifth usable eight beats after such a spell,
and one or two of its four coordinators called themselves unhealthy at most beats.

## What was tried

| change | what it gained by itself | kept |
| --- | --- | --- |
| A late zone is tested once for each set of labels, and its place comes from the zone's index | Not measured alone. A prototype of the same idea cut a silent beat's allocation from over 1,500 MB to 280 MB at a million servers | yes |
| A session outlasts a postponed roster | A join that was postponed used to start a new session, which reports every subject afresh. It now costs two small frames (`PostponedRosterTest`) | yes |
| Once the budget has refused a replay, those as large are refused before their agents are listed | Listing was 7% of the late beats above. The gain was not measured alone, and no test shows it, since only the cost differs | yes |
| A query is not answered while a busy owner's partial is still to come | See below: nothing, beside shedding | no |
| A new zone's terms are planned at once, even the shed ones | See below: a loss | no |

The last two are in the history, each followed by its undoing.

### Waiting for a busy owner

At the deadline every query is answered without the late partial, which is useless, and again when it comes. With one of three coordinators six times slower, the wait removed 2,271 such answers
of 2,800. But shedding ends that state within four beats, and the wait added no usable answer:

| usable answers in time | without the wait | with it |
| --- | --- | --- |
| counted steps, one coordinator at a third of the speed, 18 beats | 7,323 | 6,744 |
| the same, all three | 7,598 | 7,598 |
| counted steps, one at 57% of the speed | 19,339 | 19,406 |
| real time, 2,400 queries whose beat needs 2.7 s: mean of 14 beats, two runs | 1,440 and 1,607 | 1,557 and 1,378 |

### Planning a new zone at once

One charged run had recovered slowly, with digests five times their calm size, because its sessions had restarted while plans were waiting. The guess was that plans must never wait for a new zone.
When a coordinator was killed during shedding, planning at once kept its heirs 92 to 108% busy for five more beats, against 72 to 85%, and the filters came a beat later. The real cause of that run was that
the coordinators had stood down, which [shedding](shedding.md) now prevents.

## Shedding had a loop of its own

With counted steps the first version of shedding met its targets. With real time, a beat that needed 2.7 s left under 60 of 2,400 queries usable for 15 beats, in four runs of four.
Working out the order of shedding was 36 to 46% of the thread, since it printed every term to find its key, several times a beat. With cached keys and one order a beat, the same trial gives the
1,440 and 1,607 above, and all are usable again within three beats of its end. **A loop that takes no counted step is free in the simulation,** so check each change to overload against real time too.

## Not done

The cold start of 60,000 servers was not worked on or measured.
