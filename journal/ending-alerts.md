# An alert ends only on evidence

*Replaced by [pages](pages.md).*

Partly replaced: the catalog now remembers what has fired and whom it waits for ([bug 402](bugs/bug-402-silence-resolves-a-page.md)), and a silent beat seldom pauses a `for` ([bug 404](bugs/bug-404-for-fires-on-spikes.md)).

## The problem

Two pages were resolved while their trouble went on, on real processes. Five disks at 91% were pushed off an answer's list of 100 by worse ones, and the sender took
a group that was not listed to be clear. And under `tolerate 1 missing` the death of the server at fault made the alert clear over those that reported, as did a 3 s outage
of its exporter, which also started the `for` again.

Walking through the other ways to end a page found more. A coordinator that had restarted resolved what it had never seen fire. A change of the query's labels resolved an
alert that was unknown. A flood of new groups wiped the history of all the others. Four minutes without any coordinator ended every page.

## Whose silence matters

An aggregate does not say who made it cross a threshold. Only the last option was built, and the others lost by argument.

| option | why not |
| --- | --- |
| Once an alert has fired, only the interval over all can clear it. | A large fleet is never all there, so no page would end. |
| Wait for every member that was heard at any time while it fired. | Each unrelated death during a long incident would hold its page. |
| Compare how many are missing. | One server comes back as the one at fault dies. |
| Carry each missing member's last value. | Relays pass on sums and extremes of groups, so a coordinator has no such value. |
| **Chosen:** wait for the members that reported when the condition last held (`Witnesses`). | See what is left, below. |

The set is kept as its complement, the members that were missing then, so it costs nothing while all is well. The witnesses of a sum must be heard at one instant: two
servers that take turns to be silent are each under the threshold with the rest. Those of a max, a min or a count above zero may be heard one after the other.

### Two servers at fault

At first only the ranking remembered a server at fault that died while another kept the alert firing. So `max by (app) (...) > x`, which has no ranking, ended when the
second recovered. Now, where one member is enough and there is no ranking, only those that have been missing ever since the alert fired are overlooked. That is the table's second row, and it has
that row's price: an unrelated server that dies for good during an incident holds the page until it is retired. A coordinator cannot tell it from a second culprit. The page names
such servers, for coordinators that start later. A pending `for` does not collect witnesses in this way, or a dead bystander would turn its failures into skipped beats.

That rule was first built for every max, ranked or not. But in a large fleet some server dies during most incidents, so most pages would have waited for an operator.
Narrowing it also removed the case of a count of series from `two-at-fault.test`, which a review found to have been right. The case is back, and so is the rule for such a count.
 Ending the pages of queries that
a coordinator has never seen was built too, for those deleted just before a restart. It was taken out again, because a shared Alertmanager may hold another system's alerts with the same labels.

A sum's page waited for any of its ten greatest contributors, however small. To let no named server hold it would end the page of two servers at 900, over a threshold of 500, when one
dies and the other recovers. So names still hold a page, but if some servers are beyond the threshold by themselves, only they are named.

## A coordinator that has forgotten

It cannot take every tolerated server to be a witness, or a restart would leave every alert unknown for as long as any server is dead.

| option | why not |
| --- | --- |
| Keep the witnesses in the catalog. | It needs a write for each group that starts to fire, during an incident, at a rate that an agent can choose. |
| Learn them from the peers. | It needs a new frame, and does nothing when all have restarted or there is only one. |
| **Chosen:** read them from the page, which [is already the memory](alertmanager.md) of what fires. | Without an Alertmanager, a restarted coordinator's answers are clear over those that report. |

A page says who was missing when it last fired, and names the servers at fault. `PageVerdicts` holds a clear answer to both, and hands back the servers that it overlooked, so
that the answers turn unknown too. The names also cover two servers at fault of which one dies while the other keeps the alert firing. What a page has shown is kept apart from what the
coordinator has seen, and is dropped when that page ends.

## A pending `for`

| a silent beat | why not |
| --- | --- |
| starts the wait again (before) | An exporter that fails once a minute keeps `for 5m` from ever firing. |
| counts as one at which the condition held | Two samples and a long silence would page. |
| **Chosen:** is left out, and the window reaches back one beat further. | The page comes later by the length of the silence. |

A beat is left out only if a witness is missing: with any missing server, a list that was cut short joined two spikes an hour apart. Only a query with a tolerance does this, and its `alert_on` then says `reported`. What is decided over all keeps its meaning.

## Wrong guesses

- We took a beat to be decided once. A server that returns is first drafted as missing and then heard, so its first beat was skipped, and the alert fired a beat late.
  In seed 2813100245 a beat was skipped for a report that was only slow, and then stayed undecided with every report in.
  In seed 2813400181 `--large --series` a late report overturned a failure, and an alert that had fired was given up as if it were pending.
- We let every evaluation in which the condition held replace the witnesses, and when seeds 3102033688 `--large` and 3100026232 failed we blamed the order of the drafts. Printing what the decider
  saw showed otherwise. The condition had truly held without the server at fault, but no client was told that the alert fired: once between two beats, and once while a gap left its `for` unknown.
  Replaying the instants in order would, by that trace, have mended neither. So an alert that has fired now releases a witness only when it fires without it at a beat, in the last evaluation of that beat and before
  any of a later instant. Order mattered too, as `WitnessHistoryTest` showed, so `WitnessHistory` replays the last six instants over a settled state. It does not keep only each instant's latest
  evaluation, since an earlier one may have been given as firing. To count only the answers that are given would be exact, but drafts would need deciders of their own. That lost by argument.
- We let a coordinator end a page if it had seen the condition hold since the page began. A restarted one sees the server return still at fault, is clear while its own wait runs,
  and would have resolved the page. What counts is whether it saw the condition hold *before the failure* that it goes by.
- The first `AlertsEndOnEvidence` failed 3 of about 3,000 seeds on right answers. In the two that we traced, a member had returned and made the condition fail.

## What is left

- A server that dies in the very beat at which the one at fault recovers holds the page until it is heard or retired. The page of a ratio, or of a sum that no server passes alone, also waits for any of its ten greatest contributors.
- A draft that fires at a beat, and is neither given nor evaluated again, still releases the witnesses that it lacks. No seed has shown this.
- The ranking often shows that a server was innocent at its last beat, but nothing uses that to release the page of a max.
- Of two servers at fault in a sum, a formula, a count of gauges or a max without groups of series, one that dies first is remembered only by the ranking. The page holds, but the answer is `clear` over those that report. So it is overlooked where there is none: without an Alertmanager, in groups by a series label, or beyond the tenth.
- While one server has over 100 offending series, the page of another that has recovered stays open. A list of fewer than 100 servers does not prove that no other offends: a relay
  leaves out even a server's worst series if its summary is too large (`Combiner.summary`), and the coordinator is not told. A summary would have to say whether it names every server.
- A page names twenty of the missing. With more, a coordinator that never saw the condition hold cannot end it over those that report, and one that started after a second server at fault had died may overlook that server.
- An Alertmanager that restarts forgets a page that is unknown, and it is not sent again until it fires.

`alerts-end.test`, `series-alerts-end.test`, `two-at-fault.test`, `WitnessHistoryTest`, `ReconcilerTest`, `PageEndsTest` and `AlertmanagerTest` pin these rules.
