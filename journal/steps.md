# Values as steps, and less chatter

**Problem.** The limit is 10% of streaming, and living series cost 11 to 13% at 60,000 servers. Better filters could save at most a quarter of the groups that are reported, by a model of the product's own cells.
But over half of the count was not groups at all. It was packets: each 1,400 bytes begun of a frame counts as one.

## How it was measured

    leeway bench generate w --series --living --sources 60000 --queries 5000 --seed 44012 --seconds 100
    leeway replay --workload SLICE --json

The *slice* has every 16th site of that fleet, which is 3,747 servers and 4,015 queries, and four coordinators. A third of the measured minute is a surge. It overstates what coordinators send each other about 16 times,
since that depends on the queries and not on the servers. A replay is deterministic, and each figure is one run. `reports_percent` now names each kind of frame.

## What each change gained

| in percent of streaming | groups | digests | partials | feedback | the rest | all | sources send |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 6.14 | 2.03 | 3.39 | 1.58 | 1.04 | 14.18 | 14.92 |
| digests and partials as steps | 6.17 | 1.15 | 1.25 | 1.51 | 1.03 | 11.11 | |
| and feedback as steps | 6.16 | 1.15 | 1.24 | 0.88 | 1.00 | 10.43 | |
| and packed reports, finer rounding, and other work of that day | 6.24 | 1.06 | 1.04 | 0.78 | 1.07 | 10.19 | 11.82 |
| and probes 10 ms apart | 6.22 | 0.89 | 1.11 | 0.51 | 1.14 | **9.87** | 11.84 |

The last row was run again on the final code, with 9.89 and an age of 0.136 s at p99.
The first and the last two runs were judged, and had no offence. They were 99.97%, 99.98% and 99.98% usable. `kestrel`, whose frames are small, costs 1.63, and cost 1.66 at `295e4b20d`.

## Steps

A cell is sent as its difference from a *base* that both ends hold: its centre in a digest, and the term's last summary on the link in a partial or in feedback.

- **Bits, and not bytes.** A prototype with varints saved 31% of the bytes. Here each number is in an exponential Golomb code whose order follows the recent numbers of its kind, and partials take 63% fewer packets.
  Most cells took 14 to 18 bits, with their widths and holders, and one that is alone in its row 24 to 31. An arithmetic coder was not tried: it takes about ten decisions for each cell, on the coordinator's busiest path.
- **Cells go in the base's order,** so a row with the same keys names none. A term is a number after its first summary, and absences that have not changed are not sent again.
- **A wrong base must not give a wrong value.** The prototype's note suggested a hash of the bases. A checksum of the *results* is stronger and simpler, since it covers keys, values and holders whatever went wrong, and costs nothing for the bases that a message does not use.
  It has 32 bits, and guards against bugs, not enemies. Two planted bugs show that the simulation sees a link that keeps its bases, and a wrong base without the checksum. It also refuses two older planted bugs that used to give wrong values.

### What we got wrong

- **The checksum first used `Key.scatter`, which is seeded in each process.** Every test and the whole simulation run in one JVM, and passed. Real processes refused each value that had a key, which spoilt a run on 17 machines.
  It now uses `hashCode`, and `StepsTest` reads bytes that another process wrote. Run real processes before landing a format.
- **We expected coarser rounding to be most of the gain.** One bit less in digests and in partials saved 2% and 1% of their bytes. Values in this workload are 0.2 to 0.4% wide by themselves, and move by far more than a step of any grid.
- **Coarser partials broke recovery.** With a 64th added to a sum's width, and no floor of 14 bits, a peer found a sum too wide that its owner, which sees it unrounded, did not. In a small cluster only the owner would have probed it, so it stayed `too_wide`.
  Partials are now rounded just as before. The cure that would allow more is for the owner to merge its own rounded copy.
- **A sharp value must be as fine as a probe's.** So a digest rounds by a 16th of the slack only where it also says that the value is rounded.

## Chatter

Once feedback was small, 90% of its count was frames. Each partial that arrived completed some terms, and each such turn sent its own probes and passes: twelve digests for a zone at each beat.

| gap between an instant's probes | probes | digests' frames | feedback's frames | all | age p99 |
| --- | --- | --- | --- | --- | --- |
| none | 0.41 | 0.49 | 0.63 | 10.19 | 0.136 s |
| **10 ms** | 0.24 | 0.31 | 0.32 | 9.87 | 0.175 s |

An earlier run with 15 ms had 0.24, 0.30 and 0.28, so a longer gap gains little. The median does not move, since the first probes go at once. Computing is free in a replay, so real coordinators, whose turns take time, will see less of both effects.

### With 16 coordinators

The same slice cost 21.75% with 16 coordinators, in one run that was not judged. What pairs of coordinators send each other was 12.4 of that. If it does not grow with the fleet, it is 0.8 at 60,000 servers, and the whole would be about 10%, which is no margin.

| what may grow with the fleet | 4 coordinators | 16 |
| --- | --- | --- |
| groups, and digests' packets | 7.11 | 7.44 |
| copies of last reports (`ReportChanges`) | 0.12 | 0.70 |
| replays for alerts' waits, asked and told | 0.31 | 0.97 |

A last report spent 18 bytes on each value beside its key. It now spends about six, and is still exact, which took the copies with four coordinators from 0.116 to 0.093. Replays were not looked into: three times as many are asked with four times the coordinators.
`AnswerCounts`, `Subscription` and `LogPosition` were left alone. Each is about one frame for a pair of coordinators at each beat, which with 16 coordinators and 60,000 servers is 0.05% of streaming.

## A report in one datagram

A report of series averaged 1,270 bytes, and a quarter needed two datagrams. Of a typical report's 254 values, 227 were rates with a width, which took four bytes each, and 39 were alone in their rows, which cost four more.
A report may be lost, so it cannot be steps from the last one.

| option | result |
| --- | --- |
| Rounding to 10 bits | Sources sent 12.2% in a prototype, but no bound under 0.4% could be met. |
| **Three bytes for a value with a width (`PackedCells`), and a lone value without its count, key and grid** | Fragments fell from 6.75 to 0.55% of streaming, and sources send 11.8% against 14.9. A value is rounded as before, or by a 32nd of its width. |

The room that this frees lets 100 lone values be exact on a busy server, where 16 were. The others have 21 bits, which kept sums of 10^11 bytes too wide in two simulated overloads.

## Relays' time

To time a relay alone, we recorded every event of a replay's relays, and played them back to 30 copies in one thread, so that each found cold caches. The machine was crowded, and equal runs differed by 10%.

| | for each report | where it goes |
| --- | --- | --- |
| series | 86 to 110 µs | folding 23%, decoding 14%, choosing updates 18%, encoding and checking the digest 15%, probes 9%, arrival 8% |
| `kestrel` | 12 µs, without sockets and seals | arrival 44%, of which nearly all is cache misses on some twenty objects of each source; the digest 26%; estimates 14% |

No method of series takes over 7.4%. **The target of 2.5 cores for 60,000 servers was not met.** Folding like servers once could save at most half of the 13% that sums take. The JVM's usual inlining was 6 to 15% quicker in three
pairs of runs, but doubles the compiling, which is a large part of a lone relay's cost, so the flags stay. What was gained is [the seal](cheap-seal.md), two fifths fewer probes, and one datagram in place of two.

## What is left

Groups are now two thirds of the slice's count, and more at full size. Only a user can cut them much. In single runs at `295e4b20d`, on a slice of every eighth site, zones of about 1,500 servers took series from 9.3 to 5.2%,
and `kestrel` from 1.66 to 0.74%. Answers every 5.4 s took the slice to 4.2%. Bolder overbooking saved 5% of the groups, and lost more than that to probes.
