# Values are numbered keys and rows of primitive arrays

A beat of 60,000 servers with labelled series has 313,000 subjects and 6.65 million cells. With an object for each, at each stage, relays and
coordinators took 13 cores and allocated 13 GB a second, where a prototype in flat arrays took 0.13 cores.
[The architecture](../docs/internals/architecture.md#how-values-are-held) has the types that replace those objects.

This entry is about those types, and about the coordinator's stage from a digest to a term's result. The other stages have entries of their own.

## How a number is retired

The likeliest silent error is a key's number that gets a second meaning while an older instant still refers to it.

| option | verdict |
| --- | --- |
| One table for a process, with counted references and a free list | Every holder must count rightly, and a miscount is a wrong answer. Not built. |
| One table for a session, whose numbers are reused after some beats | A probe, or a digest that waits for a proof of its time, can outlast any fixed wait. Not built. |
| **A table only grows, each `Rows` names its table, and an owner starts a new table** | Chosen. The collector frees a table when its last instant ends. Mixing up two tables costs a translation, and cannot be wrong. |

Translation needs no table of pairs. Each key keeps the number that it last had elsewhere, as a hint, which counts only if both tables hold the same
object at those numbers. Two planted bugs check this: one renumbers a table in place, and one believes a hint.

A table is an open hash table, so it uses a hash with a random seed. With `String.hashCode`, whoever chooses labels' values could make them all collide.

A term's result is still one small object, `KeyedSummary`, with keys in place of numbers. There are far fewer terms than subjects, and plans keep results
for many beats, so a view of a round's arrays would keep all of those alive.

## What the coordinator's stage gained

These are JFR samples of `leeway replay` over a whole run, with its warm-up and the compiler's, for all four coordinators. A sample is about 10 ms. They count the stacks
under `RelaySession.apply`, `LocalAggregator`, `Partial`, `Summaries`, `PartialMerger` and `TermResults`. Each is one run on a shared machine, so differences under a fifth mean nothing.

    leeway bench generate w --living --sources 30000 --queries 5000 --seconds 60 --seed 11

| gauges | f152507e | rows, at 2a78438f |
| --- | --- | --- |
| the whole stage | 1,843 | 1,073 |
| making partials | 555 | 170 |
| of which searching for subjects | 133 | 16 |
| merging and completing terms | 691 | 470 |

With series (`--series --living --sources 3000 --queries 1000 --seconds 80 --seed 12`), the two builds ran side by side on a machine that was very busy.
The stage went from 1,388 samples and 11.8 GB at f152507e to 748 samples and 2.2 GB at 152b9227. No replay of 60,000 servers was made.

Each change answered a line of a profile:

| change | what it had cost |
| --- | --- |
| A term remembers its tallies' numbers (`TallyNumbers`) | the searching above |
| A bin's edges are numbers | 140 samples of parsing |
| A quantile's rank is decided with doubles unless it is a close call, and its bin is selected without a sort | 1.6 GB of `BigDecimal`s, and 95 samples |
| Ranges are assumed only of zones with missing members | 136 samples, for a walk of every zone at each turn |
| A zone's missing members are added at once | with series at 12,000 servers, 16 of the stage's 24 GB and a quarter of its time. While windows fill, every member of every term is missing |
| A new subscription copies only the summaries that it missed | 570 MB in 34 s, at a real coordinator of 20,000 servers |
| A later digest amends only the terms that read its tallies; a digest is renumbered as it comes; coarse edges are not looked up | not measured by themselves |

## Wrong guesses

- **That folding was the cost.** In a living fleet with series, over half of the old stage's time went on naming missing members one by one. The prototype has no missing members, so it could not show that.
- **That copying rows is always cheap.** Replacing a list of shared objects by a table made each change of a subscription copy megabytes.
- **That evidence belongs to one round.** A round that learns of another roster hands its zones' evidence on, and the first version handed on its list of readers too. A seed of the simulation found the exception.

## Not built

- **Adding each zone into its terms as its digest arrives.** No sum may be amended by subtraction, so a later digest needs the fold by term anyway. That fold is a tenth of the stage,
  which did not justify a second one. A digest's arrival does the work that is by zone: limits, absent members and renumbering.
- **A partial as a dense array in the order of its subscription.** It would save each term's 8-byte key and one hash insertion, which is 1% of the stage. Both ends would have to agree on the order
  across every change of a subscription, and a disagreement would give one term another's values.

## What is left

The stage is still far from the prototype's 0.03 cores, and what remains is mostly about keys, not values. Each partial spells its keys again, so their objects are made anew
and looked up at each beat. A dictionary for each link between coordinators would end that. Each instant also allocates its arrays afresh, which is what makes it safe to read them late.

## The first round, against the baseline

`./leeway bench --series --sources 12000 --queries 5000 --seconds 80 --warmup 100 --seed 22003` ran three times on each of two commits, alternately, on a quiet machine.

| | 527fb20b | f0b96d67 |
| --- | --- | --- |
| central cores | 13.28, 11.64, 11.60 | 3.19, 2.98, 3.45 |
| bounded, % | 20, 31, 53 | 99.94, 99.98, 99.91 |
| reports, % | | 6.74, 6.65, 7.09 |
| age p99, s | | 0.50, 0.47, 0.58 |

The baseline was overloaded, and had 20 to 37 offences of durability in each run, which were not traced. The new code had none.
Its coordinators took 1.76 cores, its relays 1.22 and its agents 2.7, so 60,000 servers were still out of reach.
