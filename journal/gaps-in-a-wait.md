# An agent tells what a wait did not see

## The problem

A `for` leaves out beats that lack evidence. So it could fire across a failure (bug 1620), and frequent gaps kept it from firing at all (1503). The agents had seen those beats.

## Options

| option | outcome |
| --- | --- |
| Allow no pause. | A stall in every window keeps an alert from paging, and a restart costs the whole wait (1413, 1414). |
| **Agents keep their reports, and past beats are evaluated again.** | It was first rejected as a second path through every tier. It needs none: the coordinator adds the missing members' values to what it had heard, as it does with last values. It serves every other condition. |
| Agents give the least and greatest value over the gap. | Not built. It cannot show that a noisy sum held, or a max whose culprit moved, so 1413 would return for those. |
| **An agent remembers two times for each series at fault:** the last failure, and the start of the unbroken run. | It takes no memory for each beat, and covers a gap of any length. It serves only conditions that one agent judges. |

Aggregates need the second option, since no agent knows whether their condition holds. Beyond its limits they keep the old rule, which is all that the simulation's `TrueAlerts.hasHeldAroundGaps` checks.

## Choices

- A failure that the agent tells of makes the alert unknown, and not clear. No arrival proves when such a beat was read.
- For the same reason, an agent that finds that its clock has slipped vouches for no earlier beat.
- The catalog's row must be as old as the window, since an agent knows nothing of maintenance or of when the query was put.
- An old or restarted agent has no record, and the beats are left out as before. To start again would bring back 1414 in every upgrade.

## What was measured

Without the request, all 28 generated runs of `WaitsAcrossGapsTest` failed, 15 of them by firing too early. The cost has not been timed.

## A wrong guess

At first the agent was asked only once the alert was no longer clear. Its reply counts from the next answer, so 16 of the 28 runs fired a beat late. It is now asked when the gap ends.

## Replays

- Only the members that a beat lacked are asked, so a stalled zone costs its own servers. Everybody is asked if the coordinator missed the beat, or if what it had heard is too wide to decide it.
- A coordinator asks for 8,000 readings at once and 200 a second, and open pages get a quarter of that. A gap beyond this is left out as before. To wait for it would hold up every page after a large outage. Relays could add up their agents' replies, which would lift the limit. That was not built.
- A member with no reading of a beat counts as it was when the condition held again. Counted as absent, an agent's restart would break the wait (1414).
- A beat that fails over too few members used to break the wait at once. It now does unless the others tell that it held.
- Agents that share a thread share the 4 MB, so those of the bench keep nothing.

With replays turned off, 22 of the 24 runs of `AggregateWaitsAcrossGapsTest` failed, 10 of them by firing too early. The cost has not been timed.

That test also caught two wrong guesses. A first answer that was too wide made the wait drop its gaps, though the next answer to the same beat held, and the alert fired across a dip. And a `max` that held in another zone had the gap judged while the stalled zone was still silent.

A run on real processes caught a third. One outdated agent in the zone, which tells nothing, kept every dip from counting. A dip now counts if the condition held again without such agents.

The simulation, run with replays for every `for`, caught a fourth: an agent vouched for beats at which its server was no member. A coordinator that has seen a group missing from its answer now counts no earlier beat as held.

## A missing sample differs from a lost one

All pauses had the same two limits: one window in all, and none in the last 10 s. Those were too strict for a crash loop, which never paged (1771), and too lenient for a beat that nobody could replay (1620).

| option for a beat with no sample | outcome |
| --- | --- |
| Keep the limits. | A service that is up for 3 beats in 7 never pages. |
| Pause without any limit. | The minutes of an hourly job add up to a page. |
| **Pause, unless one pause is longer than the `for`.** | That service pages at its 13th sampled beat, with `for 20s`. The job never does. |

| option for a lost beat | outcome |
| --- | --- |
| Leave it out. | The alert fires across a dip. |
| Always start again. | Not built. Over 8,000 members, every restart of a coordinator loses a beat, so a long `for` might never fire. |
| **Start again once.** | A page is at most one `for` late. It replaced the special case for one long silence. |

"Once" is a bit of the catalog's row, or each new coordinator would take its own turn. That bit excuses only beats after the row began: two coordinators that lost the same beat must both start again.

An agent that has restarted does not count as having lost its samples. It was most likely down, and otherwise every upgrade would cost a whole wait (1414).

A failure that an agent told of used to count only while it was in the last `for`. With many pauses a wait reaches much further back, so the held beats before the failure would have counted again. `WaitRun` now takes them back, from a bit for each of the last 64 beats.

One case of `AggregateWaitsAcrossGapsTest` fired a whole wait late after a restart of the coordinators. The first guess was that its group could not be replayed for a beat, and had been given up too soon.
Such beats are now lost only once the alert is due, and the case passed, but by chance. A trace showed the cause. A restarted coordinator's first plan lacks the terms of a grouped query, so agents drop its expression for a beat or two.
One zone had it back a beat before the other, so the sum failed over those that reported, and the others had no sample to show that it held. That beat is now left out if it holds with those members as they came back.
The first plan [now has those terms](bugs/bug-3242-first-layout-lacks-grouped-queries.md).

## Attempts to break it

These ran on real processes, with a real Alertmanager.

| case | outcome |
| --- | --- |
| A condition holds for 25 s, its zone is silent for 70 s while it is well, and it then holds for 20 s. The wait is 30 s. | No page. |
| A job is at fault for 6 s in every 30, and its input fails in between. The wait is 15 s. | No page. |
| A crash loop is at fault for 5 s in every 13. The wait is 20 s. | It paged after 56 s, for each series and for a `max`. |
| One server spikes for 4 s in every 13, while two others' exporters are down. The wait is 20 s. | **A false page** after 59 s, which is [bug 3240](bugs/bug-3240-spikes-add-up-beside-bystanders.md). |
| One of three coordinators is killed every 16 s. The wait is 40 s. | All five rules paged after 43 s. |
| The only coordinator is killed every 22 s. | The rules on series paged after 51 and 60 s (both 49 s since the fix of bug 3242), and the three on `leeway_source_up` after 81 s. |

An old reproduction expects no page after 38 s of trouble under `for 30s`, in which a zone was silent for two beats. Its condition does hold throughout, and agents now replay those beats, so the page is right.
