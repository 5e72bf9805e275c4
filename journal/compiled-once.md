# A query is compiled once

## The problem

`sum(requests{site="a", code="500"})` does not say that `site` picks servers and `code` picks series. Nor does `sum(gpu)` say whether `gpu` is a gauge or an exporter's series.
We [guessed from the roster](server-or-series-labels.md) when a query was put, and [corrected the guess](bugs/bug-202-meaning-of-labels.md) at every change of the roster. So one server could have every other evaluate something else.

The corrections caused bugs 730 to 734, 800, 801, 810, 860 to 862, 900, 970, 1004, 1061 and 1303. Two could not be mended within that design:

- **900.** The roster had to list each server's series of declared metrics, so a server that was cut off before it told of them was left out of bounded answers.
- **862.** One server without a label made it a label of series for all, and any silence then widened every group.

## The rule

Whether a server is a member, and what it evaluates, follow from the query's text, the declarations and that server's own record. The record has its labels, its gauges, and one bit: whether it has an input of series.

| part | how |
| --- | --- |
| a test of a label | It is in the selector, where a server without the label passes, and in the expression. `Specialiser` takes out the tests that a server's own labels settle. |
| a gauge | The term stays one of a gauge. Members that must be read as series are a *variant* of the same subject, so the others keep their filters, estimates, notices and ranges. |
| "I have none" | The relay lists such a member with those that have no value, and the list is checked like the rest of a tally. The coordinator takes it out of the members. |
| a mean | A tally also says how many more series than servers it adds up. |
| `by` | A group has just the labels that its servers have, and the rest are its keys. `Overlaps` gives each key to the group with the most labels that fits it. |

A fleet whose servers all have their gauges and labels is asked the same questions as before.

## The options

These were argued, and only the last was built.

| option | why not |
| --- | --- |
| Every server evaluates the whole query. | 5,000 queries of gauges would be expressions on agents, which have room for 256 each, and none would have estimates. |
| Declare the names of server labels. | It refuses fleets that have an optional label. |
| A term for each kind of server, merged in the formula. | Relays would not change, but each part of a quantile or a ranking would be planned around its own result, and each part of a sum would need a share of the bound. |
| A server without the label is a member of every group. | Planning is then exact, but a thousand servers that make up values of `code` would give a fleet of 60,000 sixty million memberships. |
| A second term that counts, for every mean of a gauge. | Every fleet would pay for it at every beat. |
| Agents send every series of a declared metric, and relays aggregate them. | One expression would serve all queries, but a server with over 500 series would be unknown. |
| The gauge always wins over series of its name. | A server with an input could then be ruled out by a label that it lacks. But a stored `sum by (code) (inflight)` would silently become one group ([731](bugs/bug-731-label-of-a-hidden-gauge.md)). |
| **Specialise by the server's own record, inside one subject.** | |

## What it costs

- A silent server with an input is missing from the queries of every gauge or label that it lacks, unless a label that it has rules it out. [Bug 810](bugs/bug-810-member-without-the-gauge.md) asked for the opposite, and both cannot be had.
- Such servers evaluate an expression or two for those queries, and count towards the limit of 1,000 groups. So `max by (instance) (gpu)` needs a selector in a large fleet.
- A group that adds up both kinds of server has a full allowance from each, so under an absolute bound it may be probed at every beat.
- `sum(m{site="a"})` no longer shares a term with that group of `sum by (site) (m)`. They still share their subjects and filters.

## What still looks at the fleet

None of these changes a value. A put is refused if no server has the label that a quantile is grouped by. A sum of no members is unavailable, and not 0, if nobody has its gauge or its label.
And a condition such as `max by (instance) (m) > 5` lists only its offenders if `m` was nobody's gauge when it was put, so that it can cover more than 1,000 servers.

## Wrong guesses

- A tally already says how many servers have each key, which seemed enough for a mean. But a filter with any slack claims only "between one and all".
- A series that is NaN travels as a range below all numbers. Added to gauges, it would have made a sum very low. It now makes its server unknown.
- A server that is moving between groups makes no new group until it has moved. But if it is losing a label, only its new group makes the others miss it, so they stayed bounded.
- The relay's layout made its own copy of each subject, without the variants, and then refused two subjects as equal.

## The tests

`OwnRecordTest` adds, changes and removes other servers at random, and demands that one server's terms and expressions never change. `MixedFleetTest` holds every answer against a truth that knows only the text and the data.
`groups-of-both-kinds.test` and `series-for-a-gauge.test` pin the merged groups and the mean. In the simulation, a bounded answer must have heard every server that might have had series in it.

The simulation checks less than it did while such a server is missing. It does not ask whether the answer is as narrow or as usable as it could be, and it allows extra groups.
If that server has the gauge and lacks a label, only the intervals, the counts and the alerts without `for` are checked in full. The audit allows such a server to be missing, but does not demand it.
