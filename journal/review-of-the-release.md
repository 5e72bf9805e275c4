# The review of changed checks and stated limits, for 0.2.0

This review is independent of the changes. It read the differences from 0b04e5af to 3d0444d9 and the judge's change in 6185fc07, and ran none of these tests.
A check may be replaced only if it was wrong, and then by one that is as strict for the true rule.

**One excuse hid a wrong answer.** The new oracle of partial windows let a restarted server count as new whenever the product said so after a fault (`mayHaveMetAStaleRoster`).
Its rate was then bounded and too low. Now only an id's first record makes a run new, and the excuse is gone.

## Changed tests and oracles

| check | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| Three tests of OTLP senders that split | Yes. They demanded a value from a sender that may split again. | Yes. They demand unknown, and the message. |
| `ExactReferenceTest` | Yes. Its floors cannot be met once such a sender is refused for good. | For truth, yes. The floors now hold only of the same histories without splits, and little is known, and so checked, after a split. |
| Two cases of `ApplyRulesTest` | Yes. They demanded a refusal that is gone. | Yes. They demand the written-out text. |
| `HostFaults` | Yes. A restart by churn broke the assumption on declared clocks. | Yes. No invariant changed. |
| `AlertsEndOnEvidence` | Yes. It used values that a dead server took on unheard. | Yes, for a server that counts as it was last heard. |
| `Recovery` | Yes, in three documented cases: a page's first beat, the rounding of series, and a jump between beats. | Nearly. It excuses any excess up to the rounding, even if the rounding alone would fit the bound. |
| `OwnRanges`, in five cases | Yes. Its model lacked the runs that a list keeps. | It is looser, but only about excess width. The side that guards truth is unchanged. |
| `FleetModel`: a refused run leaves after two leases | Yes, by the manual. | Yes. |
| `FleetModel`: a new run whose zone's list is overdue | Yes. No answer can name a server of which nothing has arrived. | **It is eased.** A server that is not ready can be left out of a bounded answer while its zone is merely late, if that zone has no other member of the query. |
| `CatalogHistory.rostersFor` | It allowed a roster that was only proposed. | It is stricter. |
| `WhoCounts` and `LivingWithMissing` for terms of leases; `ClaimedMembers`; `Unconfirmed` | Yes. | Yes. `TrueDeadHosts` takes over the first two. |
| The fuzzer's `SmallCluster` | Yes. A claimant of an id is missing by design. | Yes. It demands the true value in `reported`. |
| `StaleRosterTest`, `Description`, and the ports to new methods | No, but their code changed. | Yes. |
| The bench's judge of series | No. | Yes. It computes the same sums and ranks, once for each instant. |
| The judge's new servers in zones that an answer cannot name | Yes. It demanded a server that only a silent zone's relay had heard. | **It is eased,** for answers that say `zone_silent` and whose names are cut. It goes by site, and tests each site alone against the unnamed missing, so it can excuse a new server of a zone that was heard. Bounded answers and ready servers are held as before. |
| `LateListTest` | It went with the change that it tested, which was reverted. | Nothing replaces it. |
| The judge's `--allow-lost-shards` | It is new, and off by default. | **No, by its nature.** A lost machine's last values are taken from the schedule, and none of its later joins or goodbyes is demanded. Its clock is not in the slack. Quote such a verdict only with the option's name. Lost clients do fail the run. |

[The last review](check-of-the-million-and-rules.md#changed-tests-and-oracles) covered `TrueAlerts`, `ClockDoubts`, `Lease` and `UnlabelledServerTest`.
`TrueDeadHosts` and the hardship `RULES` now close the gap that it found in `Lease`. **`ClockDoubts` and `UnlabelledServerTest` are still looser than they were.**
`ApplyCommandTest` only swapped one refused query for another, and is as strict.

## What no design can see

A limit is beyond any design if a healthy history and a faulty one give Leeway the same inputs. [The guarantees](../docs/guarantees.md#what-no-design-can-see) have the arguments.

| bug | the limit | is it beyond any design? |
| --- | --- | --- |
| 212 | A server that no reachable relay has heard is not counted. | **Yes.** Nothing of it arrives. Where its relay is cut off or late, a design could widen every query that the zone's pins allow, but only by breaking the promise to bystanders. |
| 305 | Forked workers behind a silent proxy pass for one process. | **Yes,** for their gauges. The bytes are those of one process, so only refusing every sender that has no promise from its operator would avoid it. |
| 310 | The late part of a sender's first split has only new series. | **Yes.** Any wait can be outlasted. What was not beyond design, a second split, is now refused. |
| 405 | A proxy repeats an end that it has acknowledged. | **Only if a page keeps its labels.** The replies are the same, but numbering every page would avoid it, at the cost of silences that match all labels. So it is a choice, which costs about 2 s of a page. |
| 105 | An only coordinator's clock falls behind. | **Yes,** while that clock is the only one that is trusted. It makes no answer wrong. |
| 976 | A stalled client withdraws late. | **Yes.** A withdrawal needs the process to run. |
| 518 | A relay can work out the results of queries that include its zone. | **No.** Filters could be sized from the zone's own values, as [its entry](bugs/bug-518-relays-learn-totals.md) admits. The documents rightly list it as not defended, and not here. |
