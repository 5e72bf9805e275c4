# The simulation's own model of the fleet

## The problem

The simulation took its truth of who is a member from the product's catalog. A server that the catalog had missed was missing from the truth too, so a dozen bugs of
joining, relabelling and twins passed thousands of seeds, and were found by other means. Each patch then had to be copied into the truth.

## The options

| option | why, or why not |
| --- | --- |
| Work out the exact members of each instant. | That depends on races that the promises leave open, so it would be a second copy of the product. |
| Say who must and who may count, and try every subset of those who may. | The work doubles with each server that is joining or leaving, and there are dozens. |
| **Take the answer's word for its members, and check that word.** | Chosen. `ClaimedMembers` is the roster that counted, with whoever the answer lists as missing. The old invariants hold the answer's values and counts to that. `WhoCounts` holds that to `FleetModel`. |

`FleetModel` sees hellos, reports, digests, what each agent says of its readiness, what operators ask for, and when faults are at work. [guarantees.md](../docs/guarantees.md#the-simulation) has its rules.
It takes two things from the catalog, which other invariants check: which servers were retired automatically, and which are in a maintenance that an operator asked for.

A promise about a *reachable* relay needs a meaning that the product cannot choose. A relay is reachable while no fault of hosts or the network is at work, and whenever the answer counts
a member from a digest that only that relay gave. A stalled catalog excuses nothing, and a quarter of the seeds with churn have no other kind of fault.

## What it found

The design with stand-ins failed 35 of the first 100 seeds with churn. That overstates it: the first model forgot maintenance, and failed half of the new design's seeds too. With that mended, it found these in the new design:

| what happened | the cause |
| --- | --- |
| A retired server stayed missing for good. | The retirement was applied while its zone had no session, so the relay was not told, and it never asked about a run that it took to be recorded. |
| A server was counted twice. | A list that stayed in force called its id taken, after its run had been given that id. |
| A group was bounded without a server that had moved into it. | Where groups borrow series from servers that lack the label, the movers were left out. |
| A query stayed `warming_up` for good. | [A subject depends on its whole zone's labels](roster-changes.md#wrong-guesses). |
| An agent said that it was ready a beat early. | A relay that had just started took the next beat's roster for the present one. |
| A notice came from a gauge that its query did not read. | The server lacked a tested label and so gave its series, but its gauge's spikes were still followed. |
| A joining server was left out after a stall of the catalog. | Its relay stopped listing it under a proposed roster, which was then postponed. A list now replaces the last one only at a beat whose roster is settled. |

`PlantedBugsTest` has three bugs that only the model catches, since the catalog and the answers agree with each other in all of them.

## What it does not cover

- The simulation has no join tokens or keys, so no run waits for a key or is refused one.
- A goodbye in a report of several fragments is not seen to be heard, so it is not required to be honoured.
- Where a dead run may have been succeeded, an answer may go by either. So it may where a new run has not been heard since its twin started.
