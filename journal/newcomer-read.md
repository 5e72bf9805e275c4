# Reading as a newcomer would

## The first reading

A review with no knowledge of the project started at the README, answered three questions from the documents, and checked the
answers in the code. Nothing was run, and no aggregate was added to prove the list.

| question | documents | source files | outcome |
| --- | --- | --- | --- |
| Why is a bounded sum true? | 6 | 17 | `soundness.md` answers it, and its classes do what it says. |
| What happens when a coordinator dies? | 6 | 12 | One table row gave the outline. The rest had to be pieced together. |
| Where would `stddev` go? | 2 | about 25, and a search of the tree | The documents named three places of more than twenty. |

### What misled, and was mended

- **A new aggregate** was said to need a name, a syntax and a `Reduction`. Planning, probing, widths, partials, costs, the catalog's
  version and the judges were left out, and the compiler finds few of them. [CONTRIBUTING.md](../CONTRIBUTING.md#add-an-aggregate) now lists them.
- **A coordinator's death** is now [told in order](../docs/internals/architecture.md#when-a-coordinator-dies). The row left out that a peer
  may evict with no second opinion, what answers say meanwhile, and how the coordinator comes back.
- **`Failover` was said to move zones** when a beat closes. It joins and evicts. `ZoneMover` moves zones.
- **`estimate` has two meanings.** The glossary calls it a guess, but `Answer.estimate` is the certain interval. The glossary and comments now say so.
- **`soundness.md`** was not linked from the README. It left out saturation, counted updated members at their centres in a kept pool, said that
  aggregates differ only in step 5, and said that the agent has no other job, though it also sends alarms and moves. It understated what the
  trusted packages may use, and listed the trusted `Lease` as surrounding code.

## The second reading, after series and formulas

Some 35,000 lines had been added since `ff7000a1`. A reader who had written none of them read the documents and nearly all the new production Java, but
not the new tests or the console's scripts. The three questions were answered from the documents, and then checked in the code.

| question | the documents' answer | what misled, and was mended |
| --- | --- | --- |
| Why is a bounded sum true? | Each member reports an interval that holds its value at the instant. The relay checks every claim against those readings. Each zone counts once, under a roster confirmed after the instant, and the label needs every member counted. | Formulas had one sentence, though every query of series passes through one. They now have [their own steps](../docs/internals/soundness.md#formulas). The size of the trusted code was out of date: it has [grown back](trusted-code.md#since-then) to about three quarters of what it was. |
| What happens when a coordinator dies? | Peers evict it through the catalog. Its zones' successors start empty sessions on open links, the queries that need those zones are widened meanwhile, and its clients move. | The steps left out the longer wait for a peer that is busy or unhealthy, and what becomes of its alerts. |
| Where would `stddev` go? | In the places of [one table](../CONTRIBUTING.md#add-an-aggregate), with an argument of its own, since it is not monotone. | The table begins with naming it, but `Aggregate.STDDEV` exists, and `Terms` maps it to a sum. Only a refusal in `Splitter` keeps that from being answered. Estimates and `TermTuner` were missing from the table. |

### What was changed in the code

- **The planners chose by `instanceof`,** so a new kind of reduction compiled, got no plan and was probed as a sum. They now switch over `Reduction.Kind`,
  and each kind has its own `Prober`. Adding a kind as a trial stopped the build in both planners.
- **`Coordinator`, `Relay` and `ProbePlanner`** gave their routing, batching and choosing to smaller classes. The traces of 20 seeds
  (`./leeway simulate --seed N --trace`, three each with `--series` and `--large`) were the same before and after.
- **Doubles.** Arithmetic on two numbers, rounding a sum down, and the start of two scripts were each written twice, and a hand-driven clock eight times.
- **Names.** Classes that shared a name (`Sample`, `Series`, `Alert`, `Agent`) or had a vague one (`Finding`, `Without`, `Track`, `Leaf`) now say what they hold.

## What is left

- `Coordinator` is still the largest class. Most of it is its constructor, and the contexts that it gives its parts.
- About twenty places still test for one particular `Reduction`, and pass any other over.
- Nothing ties the query language to a protocol version. A new aggregate must add that to `PutQuery` and `RestoreQueries` itself.
- The agent's library and `model.formula` each have a `Labels`. The library's is part of its API, and the library may not depend on the model.
- `Lease`, `Placement` and `Aggregate` each name one class in the product and another in `testing/`.
