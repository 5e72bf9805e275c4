# A newcomer's reading

An engineer who had not seen the project started at the README, answered three questions from the documents, and checked the
answers in the code. Nothing was run, and no aggregate was added to prove the list.

| question | documents | source files | outcome |
| --- | --- | --- | --- |
| Why is a bounded sum true? | 6 | 17 | `soundness.md` answers it, and its classes do what it says. |
| What happens when a coordinator dies? | 6 | 12 | One table row gave the outline. The rest had to be pieced together. |
| Where would `stddev` go? | 2 | about 25, and a search of the tree | The documents named three places of more than twenty. |

## What misled, and was mended

- **A new aggregate** was said to need a name, a syntax and a `Reduction`. Planning, probing, widths, partials, costs, the catalog's
  version and the judges were left out, and the compiler finds few of them. [CONTRIBUTING.md](../CONTRIBUTING.md#add-an-aggregate) now lists them.
- **A coordinator's death** is now [told in order](../docs/architecture.md#when-a-coordinator-dies). The row left out that a peer
  may evict with no second opinion, what answers say meanwhile, and how the coordinator comes back.
- **`Failover` was said to move zones** when a beat closes. It joins and evicts. `ZoneMover` moves zones.
- **`estimate` has two meanings.** The glossary calls it a guess, but `Answer.estimate` is the certain interval. The glossary and comments now say so.
- **`soundness.md`** was not linked from the README. It left out saturation, counted updated members at their centres in a kept pool, said that
  aggregates differ only in step 5, and said that the agent has no other job, though it also sends alarms and moves. It understated what the
  trusted packages may use, and listed the trusted `Lease` as surrounding code.

## What was left

These need changes to code.

- `Answer.estimate`, `TermResult.estimate` and `AnswerJson.EstimateJson` would be clearer if they were named after `Result`.
- `Planner` and `ProbePlanner` choose by `instanceof`, so a new kind of reduction compiles, gets no plan and is probed as a sum.
- Nothing ties the query language to a protocol version. A new aggregate must add that to `PutQuery` and `RestoreQueries` itself.
- `Lease`, `Placement` and `Aggregate` each name one class in the product and another in `testing/`.
