# A relay works by numbers, and a ranking probes fewer groups

After [the first flat relay](flat-relay.md), 12,000 servers with series took 1.22 cores of relays. The budget at 60,000 is 1.5 cores, or 45 us a report, and reports to coordinators were to be under 7% of streaming.

**Neither was met.** Making digests takes from a quarter to a half less time, and they have three tenths fewer bytes. But 16,000 living servers with 6,000 queries still took 1.65 cores of relays in real processes,
and 9.5% in reports. That run shared 16 cores at a load of 40, and its zones had more queries each than at full size.

## How it was measured

- **Time.** All that the relays of a *slice of sites* received was recorded in a replay, and their digests were made again. The slice is every 24th site of `--series --living --sources 60000 --queries 5000 --seed 31`,
  with the queries that reach them: 2,647 servers. It leaves out sockets, seals and collecting garbage, which were two fifths of the real processes' time.
- **Reports.** A *slice of pools* is replayed, as in [one stretch](one-stretch.md). Its zones have about eight servers, so it overstates frames several times, and only its groups and bytes are to scale.

**The same code took from 54 to 91 us a report, by the core that it ran on.** So two builds were run on one core at the same time, and their threads' processor times compared. Even so, pairs differ by 5% through what the compiler chooses.

A report has 313 values in about 35 readings. They make 676 folds, in 108 visits to 4.9 subjects. A ranking's subject has 250 keys, 120 filters and 40 watched keys.
The prototype took 2.3 us a report on the same machine, so the product is still over 20 times as slow. The prototype has no doubt, holders, new keys, last values or check, and its cells never move.

## Time

| change | us a report, before | after |
| --- | --- | --- |
| Readings have slots by column, `WireReader` reads an array, and plain sums go straight to the tally. | 113 | 102 |
| Slacks are found by number, filters are worked out when they are needed, and the session has a dictionary. | 106 | 78 |
| A digest clears only the columns that it needs. | 73.7 | 71.9 |

The first row is of two cores, and the others are pairs on one. The three parts of the second were not timed apart.
All the changes together gave 99 against 77 in one pair and 131 against 57 in another, since the load also changes within a pair. Allocation for a beat's first digest fell from 1.25 to 0.45 MB,
half of that through compacting rows in place. Sending more of a reported group's cells, as below, costs about 5% of the time.

## The dictionary

A digest spelt each key that it used. Now each end has a `KeyTable` of names, which only digests add to. The recording's digests fell from 21.8 to 15.0 MB.

The names could have been the numbers of the layout's own table, which would save a translation. But a relay's table also has keys that it never sends, and each end renews its table in its own time.
With a table of its own, a name that is mixed up with a number is translated like any other table's. The relay also learns the names only by decoding its own digest, so its check reads what the coordinator will.

Plans still spell their keys. They do not count as reports, and reading them is about 1 us a report.

## Reports

These are of the rankings alone in a slice of pools, in percent of streaming. Its seed was tuned on.

| each row keeps those above it | groups in first digests | in later ones | digests' bytes | partials' bytes |
| --- | --- | --- | --- | --- |
| with the dictionary | 4.11 | 0.84 | 0.79 | 1.09 |
| A first pass asks the groups that have 85% of the watched keys' width. Later passes ask for no more keys while a watched leader is too wide, and pass over whole tallies. | 4.11 | 0.36 | 0.58 | 0.88 |
| A reported group sends all its budgeted cells, and coordinators list less. | 3.99 | 0.28 | 0.64 | 0.81 |

For the histograms alone, a window with a margin of 1.4 in place of 1.1 cut the groups from 2.25 to 2.02, since a surge leaves it less often. A margin of 2 gave 2.05.

This is a slice with all kinds of query, on a new seed (4907, 1,814 servers). No replay had an offence.

| | before | after | after, with bounds four times as loose |
| --- | --- | --- | --- |
| groups | 6.86 | 6.38 | 4.56 |
| digests' messages | 3.14 | 2.70 | 2.03 |
| partials' messages, with other work of the same day | 1.73 | 1.04 | 0.88 |
| usable | 99.72% | 99.90% | 99.94% |

So looser bounds save 26%, and not a third.

## Wrong guesses, and what was not kept

- **That a ranking's unwatched keys cause its reports.** Of the rankings' subjects that escaped, 89% had a watched key outside, and only 1.4% had nothing but other keys outside. A customer's rate on one server moves by 3% a beat,
  and the bounds are 1 to 5%. Filters for only the watched keys and one ceiling would save cells, but no reports.
- **That rivals' wide filters hold a ranking's stretch down.** Capping them at twice the last leader's gave 3.10 against 3.09. It is the commit "Weigh a ranking's rivals no more than twice its last leader".
- **That decoding was short of instructions.** Reading a value's two numbers from one word gave 54.6 against 54.4. It is the commit "Try reading a value's two numbers from one word".
- **That it was short of cache.** Decoding the same reports again at once took 11 to 13 us against 13 to 14, and a zone of 48 was no quicker for each report than one of 350. So decoding one column at a time was not built.
- **That last values cost what the profile said,** which was 5%. Leaving them out altogether showed no gain.
- **Picked keys in a fixed order** have cheaper names than in order of value, but dearer values. Digests grew by 3%.
- **Higher ceilings at relays,** with lower ones at coordinators, made partials four times as large, since every key's ceiling then reaches the coordinator's floor.
- **The launcher's limits on inlining.** Five pairs were 6 to 16% quicker without them, and one was 3% slower. They stay, since they save half of the compiler's work.

For a slice of `kestrel`, letting sums overbook by up to 8 and stray further from the middle gave 1.448 in groups both ways.

## What is left

In real processes, relays spend 19% of their time folding, 14% decoding, 13% choosing updates, 10% applying and checking them, 10% collecting garbage and 12% receiving. No part is large enough to give the budget.

Calm beats alone report about 5% in groups, and seven in ten of those have three servers or fewer. Only a tier that adds up a pool's zones before the coordinators could change that.
