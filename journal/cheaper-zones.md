# A cheaper beat, by zone

**What a coordinator does for its zones takes 1.6 times less time than it did. The aim was three times.** Its plans no longer make every sixth beat half as dear again.

## The problem

With 60,000 living servers of series, applying digests, summarising, planning and following the roster took about 730 ms of a 1,240 ms beat, against a roofline near 50 ms.

## How it was measured

    ./leeway bench generate w --series --living --sources 12000 --queries 3000 --seconds 79 --seed 44012
    ./leeway replay --workload w --coordinators 1 --costs    # under JFR, with a sample every 2 ms

That coordinator has 52 zones and 50,000 subjects. Of those, 38,000 have one cell and 10,000 are histograms. The 3,500 of rankings have 470,000 of the 620,000 cells, and a beat updates about half of all cells.
The machine was shared, with up to twice as many runnable threads as cores. So two builds ran side by side, or a part was measured against the rest of its own thread. Each figure is of one run.

These are the means of beats 20 to 40, which include the surge, with both builds running side by side:

| ms a beat | `0c237e072` | `7a9fb4cf0` |
| --- | --- | --- |
| decoding digests | 18 | 33 |
| applying and folding them | 168 | 108 |
| summarising | 141 | 82 |
| planning | 93 | 38 |
| following the roster | 24 | 17 |
| all of these | 444 | 278 |
| the whole thread | 808 | 544 |
| its dearest beat, but for the surge | 1,247 | 598 |

Decoding became dearer because values are now sent as steps, and the whole thread has the gains of answering too.

## What each change gained

A share is of the whole thread, in the build that had the change, unless two are given.

| change | gain by itself |
| --- | --- |
| Filters are written straight into a digest's claims, and a coordinator keeps no copy. One index of the centres serves the claim, the noise and the new centres. Checks of keys read arrays. A sum's rests are added to a key once, where it used to catch up with each row that it had missed. A tally without a value is folded. | These were measured together. The work by zone fell from 1.35 times the rest of the thread to 1.02. |
| The keys far behind in a ranking get no slot (`Excesses`). | Summarising fell from 14.7% to 12.4%. |
| A zone's layout, its buyers and a term's tallies are read in a bare loop first, so that their cache misses overlap (`Rows.preload`). | About a tenth of the work by zone, side by side. |
| A subject is recharged only after it has lost a query. | Recharging had been 1%. |
| Sums have turns, spread over the beats by their questions. | It saves no work, and removes the peak. |
| A turn comes every twelfth beat and not every sixth. | With recharging, planning fell from 11.5% to 7%. |
| A new session looks only at the terms that have members in its zone, which one pass finds for all zones (`TermIndex`). | Not measured. In a storm of new sessions at full size, going through all 20,000 terms had been half of the thread. |
| A zone's index of a label is handed on to its next version, and a grouped query's groups and price are found again only if they may differ. | Following the roster fell from 24 ms to 17. |
| A put counts its groups only if there could be too many, and a test of a label that only series have searches no zone. | Not measured. They had been about a quarter of the cost of puts. |

Less frequent turns cost no reports. These are `coordinator_reports`, in percent of streaming:

| workload | all sums at every sixth beat | turns of 6 beats | of 12 |
| --- | --- | --- | --- |
| the one above | 5.76 | 5.87 | not run |
| `--series --living --sources 5000 --queries 2500 --seconds 60 --seed 44013`, two coordinators | 6.75 | not run | 6.70 |
| `--sources 6000 --queries 2000 --seconds 120 --seed 9205`, three coordinators | not run on that build | 2.91 | 2.91 |

## Why turns go by question

A subject may not grow while a sum that shares it is absent from the market, so sums that share subjects must be planned together. They always ask the same question. A hash of the term would spread the work more evenly, and would freeze
every shared subject. A group's crowding used to be known only in a plan of all sums, so each group now keeps the total of its buyers (`ReportedGroup`).

A fleet with one gauge has one question, and so still has a peak. Two rules keep that from the answers: a plan stands still from a beat until that beat has closed, and the feedback for a turn is spread over four beats and is read after the answers.
Without the second, a coordinator that was shedding was late twice in every turn.

## Wrong guesses

- **That the cost was the number of passes over the cells.** Halving them gained a quarter. Indexing a row takes 1 ns a cell in a loop by itself, and took 8 ns in the replay.
- **That cache misses were the rest, and preloading would remove them.** It gained a tenth, and indexing still took 5 to 8 ns a cell. This machine has no counters of the processor, so what it waits for is not known.

## What stands in the way

No method has more than 2% of the thread. The rankings' cells are the bulk, and each is still copied, widened, renumbered, checked and added at every beat, although three quarters of them have only a ceiling that has not moved.
Keeping a ranking's total of those ceilings from beat to beat would remove that. It was not tried, since scale factors move all of a zone's ceilings at once, and an instant's evidence would then depend on the one before.
The beats at which windows fill and the surge still take over twice a calm beat, though 18% and 34% less than they did.
