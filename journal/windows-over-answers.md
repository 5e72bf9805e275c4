# The language and the value of a window over answers

**Each subquery is a hidden query that the catalog derives from its readers, and its steps are probed exact. A window is one more operand of a formula, in four views:
certain, reported, tolerated, and as last heard.** How steps are kept is a separate decision. [The manual](../docs/windows.md) has the rules.

## The problem

Subqueries and windows over recorded names were the commonest reason to refuse a public rule. 20 of the 21 alerts that Fastly's dashboards came with read their own past through `ALERTS`.
Sloth's budget is a month's mean of a recorded name, and its alerts take rates of up to three days, which agents lose as servers are replaced.

## What was chosen, and what was not

| question | the first design | what was built | why |
| --- | --- | --- | --- |
| How sharp is a step? | The hidden query takes its readers' tightest bound, and the thresholds of their alerts. | It has a loose bound, and is probed exact at a step's beat. | A bound cannot be passed through `a / b` or `1 - x`, and Fastly's thresholds are not constants. With probes turned off, `windows-over-answers.test` gave [3002, 3007] for 3002, and a minimum missed 1%. |
| Who registers it? | Not said. | `Catalog`, when it applies its readers' commands. | No second write can be lost or be stale, and a backup needs only the readers. |
| How do windows nest? | Outer ones are worked out from the innermost steps. | Each level is a hidden query. | Fastly's `count_over_time(criteria[1h])` has a live aggregate beside the inner window, which needs steps anyway. The price is that an inner gap makes outer steps missing for the inner window's length. |
| When is a step in a window? | At its own beat, which waits for it. | From the next beat. | Nothing waits, and no alert can read its own verdict of the same beat. |
| What is `ALERTS`? | A special kind of step, made from verdicts. | An operand that reads the catalog's pages. | A window over it is then an ordinary subquery, and `count(ALERTS)` works too, which Fastly's files also record. |
| Whose tolerance applies? | Each reader's, to a step's counts. | The hidden query's and the reader's. A subquery's key has the tolerance. | The rule for tolerances goes by holders and groups, which a step's two counts cannot tell. |

A window could have been a term without members, which would have carried it everywhere. But a term's result is copied in ten places, and its members choose reasons.
It is bound to the query for one instant instead. Code that evaluates a formula for another instant, or for a plan, finds it unknown, which is sound.

A query that has only windows still has a term, without members, for each selector inside them. The pins then say which zones it needs, so it is answered in a region that is cut off.
With one such term for the whole fleet it was `catalog_unconfirmed` there. A query that reads `ALERTS` keeps that term, since the pages can change beyond the cut.

**The tolerance for steps is in the operand.** A group that lacks too many has its certain interval in the tolerated view. A value is tolerated if the formula gives the same in both views, so
one group's gaps do not cost the others, and `a and b` is clear by `a` alone.

## Wrong guesses

- **A long rate was first the sum of its steps over the window's length,** as Prometheus gives for a new series. But these series are not new, only their steps are.
  `sum(increase(backups[1d])) == 0` would have paged after each `apply`. The mean so far is no better, since `increase(...) > 100` then takes one minute for a day.
  So a rewritten rate must fill, as it had to on the agents, unless it is divided by another.
- **Rates of a minute were thought to add up to the whole time,** and their sum to be as good as the agents' own. Neither was so (bugs [4040](bugs/bug-4040-an-event-between-two-steps.md) and [4041](bugs/bug-4041-rewritten-counts-of-events.md)).
- **A window with no series was thought to be harmless.** A query with no series and no members has its page ended, as if an operator had removed its servers, and a window has no members.
  So a page ended when its one firing step had left, while three others were missing. `windows-through-gaps.test` has the case.
- **A tolerated step was thought to be enough for a clear verdict.** Then the page of a window ended once the server at fault had been dead for the window's length, which no other page does (bug 3881).
  A step now also has its value with the missing as they last reported, and a clear verdict must hold over both. That is stricter than for other alerts, which ask it only of an open page, but no answer may read a page.
  Making such steps unusable would have needed no further value, but one death would then spoil a month's budget.
- **Firing on half of the steps first went by their mean.** After a coordinator's restart, a mean of 45 s then fired for a beat when the truth was under its threshold, since quiet steps were missing. It showed in one run of three.
  Beyond the tolerance, `reported` now allows for each missing step to be empty or like any usable one. Five missing minutes raise the level at which an hour's alert fires by about a tenth.
- **A reader's tests were thought always to move onto metrics.** Sloth tests labels that its month's ratio took from the rule that it reads. A test of a fixed `label_replace` is now decided as the rule is written out.

## Measured

| what | result |
| --- | --- |
| Fastly's rules (mrnetops/fastly-dashboards: `account.yml` and `service.yml` at 3bceac5a, `datacenter.yml` at d0bfb429, `origin.yml` at 88be8a08, and the demonstration alert) | 89 of 89 load, with all 21 alerts. With one service failing 19% of requests, the four alerts on 5xx and the demonstration fired, and the other 16 were clear. |
| Sloth's `examples/_gen/getting-started.yml` at 20ea5015, and its two alerts again with `max ... without` | 19 of 19 load. |
| `testing/prometheus/windows.py` | The same three pages as Prometheus 2.42. In five runs, three at a time on three cores beside a busy loop, they began from 0.3 s earlier to 4.1 s later, and ended 1.6 to 5.6 s later. A run took 105 to 111 s. |
| Queries without windows: `leeway replay --costs` of 1,500 living servers of series and 1,500 queries, before and after the first commit, five times each in turn | Both allocate 52 MB a beat. A beat took 196 to 233 ms before and 202 to 233 after, with medians of 202 and 220. The machine was crowded, so a small slowdown is not ruled out. |
| 900 random expressions with windows, over constant series, in the simulation and in `promtool` | 805 agree. Two differ as documented, since a count of no series is 0. One was too wide. Prometheus refused the rest, or neither gave a number. |

A model wrote the first two out again from the published files, by a script, with the datacenter's thresholds and some annotations changed. They ran on real processes with three agents.

Fastly's own repository (fastly/fastly-dashboards) was tried later, with nothing changed: `origin.yml` at d17c8e02, `errors.yml` at 45cd6248, and `thresholds.yml`, `latency.yml`, `traffic.yml` and `demo.yml` at 620472b6.
A model wrote them out again by a script, and each has the length of the published file. Its files for accounts, datacenters and services were not to be had, and four with only recording rules of plain sums and ratios were left out.
All 67 rules loaded together, though eleven names are recorded in two files, and a second `apply` changed nothing. With one of two origins failing 19% of requests, its two alerts on errors paged within four minutes and gave `High (19%)`.
The demonstration fired too, and the other three were clear. Applied beside the older copy above, the five alerts on origins were refused as too long, since a name with two different rules is written out as both.
The random expressions leave out rates, rankings and nested counts, which `promtool` 2.42 gives otherwise since its windows include both ends.

## What is left

- A plan does not know a window's value, so the terms of `live / window` get no filters.
- An answer's missing time is for its worst group, and the timeline does not keep it.
