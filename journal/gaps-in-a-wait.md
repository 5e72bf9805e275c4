# An agent tells what a wait did not see

## The problem

A `for` leaves out beats that lack evidence. So it could fire across a failure (bug 1620), and frequent gaps kept it from firing at all (1503). The agents had seen those beats.

## Options

| option | outcome |
| --- | --- |
| Allow no pause. | A stall in every window keeps an alert from paging, and a restart costs the whole wait (1413, 1414). |
| Agents keep their reports, and past beats are evaluated again. | Not built. Rosters, layouts, last values and partials all take a report to be of the present, so it needs a second path through every tier. After a restart of the coordinators, the whole fleet would send every missed beat. |
| Agents give the least and greatest value over the gap. | Not built. It cannot show that a noisy sum held, or a max whose culprit moved, so 1413 would return for those. |
| **An agent remembers two times for each series at fault:** the last failure, and the start of the unbroken run. | It takes no memory for each beat, and covers a gap of any length. It serves only conditions that one agent judges. |

Aggregates need the second option, since no agent knows whether their condition holds. They keep the old rule, and so does the simulation's check of them, `TrueAlerts.hasHeldAroundGaps`.

## Choices

- A failure that the agent tells of makes the alert unknown, and not clear. No arrival proves when such a beat was read.
- For the same reason, an agent that finds that its clock has slipped vouches for no earlier beat.
- The catalog's row must be as old as the window, since an agent knows nothing of maintenance or of when the query was put.
- An old or restarted agent has no record, and the beats are left out as before. To start again would bring back 1414 in every upgrade.

## What was measured

Without the request, all 28 generated runs of `WaitsAcrossGapsTest` failed, 15 of them by firing too early. The cost has not been timed.

## A wrong guess

At first the agent was asked only once the alert was no longer clear. Its reply counts from the next answer, so 16 of the 28 runs fired a beat late. It is now asked when the gap ends.
