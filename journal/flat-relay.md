# A relay works in rows, from reports to digests

Relays took 7.4 cores and allocated 7.8 GB a second in a replay of 60,000 servers with series. Each value was an object at each step, each key was hashed
and validated at every use, and a histogram's edges were parsed from text and spelt again at every beat. This entry is the relay's part of [the flat data path](flat-data-path.md).

**The garbage is nearly gone, but the time fell by only about 60%.** The relay is still over ten times as slow as the prototype.

## The design

- **One table of keys serves a session's readings, tallies, centres and filters.** An agent's dictionary remembers each name's number in it, and the test that the key last passed.
- **A report stays encoded until a digest needs it.** It is then decoded once into rows, and a later digest of the instant decodes only its own columns.
- **The relays of a thread share those rows** (`Workspace`). A copy for each zone would take a few megabytes, of which none would be in the cache.
- **Decoded values take ten times the room of a report.** Beyond the zone's budget they are decoded again for each subject, so a large zone costs time and not memory.
  One limit is new. A sum's keys are in the session's table, which may take a sixth of the heap, and a subject that adds more than its share beyond that is refused.
- **Last values point into the report.** Copying them would have written every value of a beat a second time, although few are ever recalled.
- **A histogram's cell has numbers for edges,** and `Histogram` is arrays. A bucket's label is parsed once for each table.
- **A subject that lacks a member of the last beat keeps its centres** (`Dropouts`), so a late member costs one update and not two.

## What it gained

These are profiled replays of 2,000 servers and 700 queries on a new seed, over the second half of each run. The two ran side by side, once, on a busy machine. The later one has every other change of the same day too.

| | f152507e | now |
| --- | --- | --- |
| samples in relays | 762 | 316 |
| allocated by relays | 7,510 MB | 156 MB |

The steps were timed by recording all that the relays of 3,000 servers and 1,000 queries received, and making their digests again. The average zone has about 60,000 values and 24,000 cells.
**The same code took from 14 to 20 ms as the machine's load changed,** so only figures in one row can be compared.

| change | a beat's first digest, before | after | allocated after |
| --- | --- | --- | --- |
| rows in place of objects | 967 samples in a replay | 667 | 6.3 MB |
| a table in place of a hash of readings; varints without branches; no decoding of last values for a poll | 20 to 22 ms | 14 to 18 ms | 4.7 MB |
| numbers for edges | 11% of the profile | 2% | 0.4 MB |
| `PlainSums` | 22 to 23 ms | 16 to 21 ms | the same |
| the subjects of a column together | 16 to 21 ms | 16 to 18 ms | the same |
| named slacks by number | 16 to 18 ms | 17 to 20 ms | the same |
| gauges copied as their report arrives (a fleet of gauges) | 0.95 ms, with the profiler on | 0.59 ms | 33 kB |

The order of subjects and the numbered slacks gained nothing that these runs can show, though the search for slacks left the profile, of which it was 5%.
Skipping unwanted columns cut a later digest from about 1.5 ms to 0.9. `Columns` is now built from sets of sources, since it was 16% of a living fleet's profile. That was not timed by itself.

## Wrong guesses

- **Garbage was taken to be the cost.** The first version allocated 70% less, and was only 30% faster. The rest is spread thinly over loads and branches: this machine has no counters to say which.
- **A quick path inside `Totals` gained nothing that showed.** It still branched on whether a key was new, which a ranking makes unpredictable. `PlainSums` has no such branch. The commit "Find readings and gauges in plain arrays" has the first form.
- **The launcher's limits on inlining were suspected.** Without them a digest took 19.3 to 19.9 ms, against 19.6 to 19.9.

## What is left

The prototype takes 0.72 ms for the same zone, and the product 9 to 17. Decoding is about 30% of that, folding 35%, and filters with their check 30%. Three things were not tried:

- A digest still spells each key that it uses, which was half of its bytes in a living fleet, and is the larger part of the garbage. A dictionary for the session would end both.
- A late member has each of its subjects folded again from all their members. In a living fleet such digests and probes are a quarter of the time.
- A report of gauges is still decoded into objects, at about 0.95 kB, besides what its seal allocates.

## A server with too many keys for a shared term

Queries that differ in one label's value share `sum by (customer)`, of which a server may report only 500 keys. Such a server is asked for *shards*: the same expression with a pattern that lists some of the wanted keys.
Keys are divided by their hashes. Filling one shard after another would disturb fewer keys when a query comes, but a standby would then divide them otherwise.
A pattern that only lists texts is now a set on the agent, since 1,000 alternatives over 2,000 series would take about six million steps.
A key that is in no evaluated shard may have any value. To make the server missing instead would let each new query widen all the others.
