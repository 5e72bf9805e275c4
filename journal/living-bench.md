# A bench of a living fleet, which measures the product

## The problem

Every figure so far was of servers that never change, and the judge took each row of `sources.csv` for a member throughout. Real fleets are replaced and relabelled all the time.

Profiles at `5f83fb2f` also showed how much the bench added to what it measured. ZGC, which no package uses, took 40 to 60% of the relays' time with series. Compiling was 15 to 45% of the coordinators'
time in the measured window. 4,000 agents on a thread added 100 ms to every age. And with series the bench fell behind at every size ([611](bug-611-false-offences.md)).

## Who is a member

The judge cannot ask the catalog, since a server that the catalog lost is the error to be found. So the fleet notes when each run started, was answered, was ready, said goodbye and stopped,
and the clients note each retirement. [The rules](../docs/bench.md#what-the-judge-checks) use those times alone.

| option | outcome |
| --- | --- |
| check only the values, against every choice of the servers in doubt | Not enough. A bound of 1% hides a lost server in any sum over more than about a hundred. |
| check each answer's `members` and `missing` exactly, and the values over what they leave | Chosen. One lost server shows at any size, and the numbers nearly always leave one choice. |
| a row of the workload for each run | Not built. A shard's edge could part a relabelled server from its key and its windows. A row is a server, and `changes.jsonl` says what it does. |

An answer names at most 100 of its missing, and a fleet-wide query of series has several hundred. The record used to drop the `reported` interval of such an answer, which would have made it neither checked nor usable.
It is now checked against the least and the most over all choices of the unnamed. For a difference or a quantile that is blunt: in a test with five servers, an error of 0.1% beyond the total of all five passed.

The judge no longer skips the `reported` interval of a ratio or a difference while a living member is missing, since on a living fleet that was most of them.

A group whose only server is new has no answer in any system, and yet makes its whole answer unusable. `usable_share` counts it so, and `usable_share_where_reported` shows how much that is.

**Starting while servers die.** The clients could have skipped the dead, but the outside referee counts every source from the start, and would rightly have found them left out. They list them in an inventory instead.

## Why the bench fell behind

The earlier guess, too many rows for a thread, was wrong. The lag began when the queries arrived and went away by itself a minute later. In that minute the fleet's one optimising compiler never stopped,
and the agents ran in profiled code, at about 70 us a row against 18. More players alone made it worse.

These are single runs on five cores, whose worst lag must be under 0.5 s.

| `--as-series --sources 4000` | worst lag | bounded | the fleet's cores |
| --- | --- | --- | --- |
| with `--faults --seconds 120`, at `5f83fb2f` | 18 s | 78% | 1.1 |
| the same with four players, and G1 | 28 s | 70% | 2.8 |
| for 50 s with one coordinator, four players and ZGC | 9.1 s | 57% | 3.2 |
| that with no optimising compiler | 0.63 s | 100% | 1.3 |
| that with less inlining, and no speculation that can be undone | 0.43 s | 99.9% | 0.96 |

| `--series --sources 3000 --queries 500 --seconds 80`, one coordinator | worst lag | bounded | the fleet's cores |
| --- | --- | --- | --- |
| at `5f83fb2f` | 6.3 s | 98.4% | 0.96 |
| four players, and those options of the compiler | 1.7 s, at the first step | 99.1% | 1.9 |
| that with G1 in the fleet | 2.8 s | 85% | 1.5 |
| ZGC with its heap touched beforehand, and speculation allowed; the queries happened to come after the first step | 0.20 s | 98.9% | 2.0, of which 1.0 collecting |

G1 is cheaper, but its pauses were 50 to 350 ms, and each makes thousands of reports late at once. So the fleet keeps ZGC and gets a larger heap, and the bench reports each role's collecting apart.
Relays and coordinators have their packaged options, which `JvmOptionsTest` compares with the script and the services.

## The warm-up

Roles on many machines must agree on the start beforehand, so the bench cannot wait to see compiling end. An unrecorded rehearsal would have left answers unchecked. So `--warmup` lengthens the workload itself, all of it is judged,
and the cores spent compiling are reported, which shows whether 160 s was enough.
