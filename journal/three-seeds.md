# Three seeds that had failed untraced

A seed gives another run once the code changes, so a pass proves nothing. Each of these was run again at the commit where it failed.

| seed | commit | cause | outcome |
| --- | --- | --- | --- |
| 100171 | `f152507e` | A joining server made a new group of a ratio, whose divisor had no members there. The group was unavailable, which was true, but it named no member, and so nothing explained it. | Such a group now names the members that its other terms miss (`ApplicantsTest`). |
| 100210 | `b74c8bdf` | A list that stayed in force still called a server's id taken after its zone had been given it. The server both reported and was missing. | `d30de361` had mended it. With that commit alone applied, the same answer is right (`StaleListTest`). |
| 3129, without churn | `3a066aa1` | An alert's answer waited in a queue for its page to be recorded, while the lease changed, and left the queue 54 ms after it had expired. | The queue went with the [redesign of pages](pages.md). An answer is now given in the poll that checks its expiry (`LeaseChangeTest`). |

A fourth, 2100623 with `--large` at `f152507e`, kept a departed server missing between beats for good. A zone's list between beats adds to the one before it. When it overtook its beat's own list at every beat, it handed the old run on for ever.
A list now adds only what was given since the last whole one (`StaleListTest`).

Seed 13 of the trials with freezes failed `KnownOutliers` at `6cf9af7c`, and there the check was wrong. A server at 4,885 restarted with its limit raised from 4,543 to 8,306, and its new run was heard below that.
The answer assumed up to 8,306, and the check still went by the old limit. It now holds a run that is listed by itself to the higher of the two.

Seed 3100224 of the trials with freezes failed `WhoCounts` at `f40e6863`, and there too the check was wrong. A server was retired, enrolled again, and was retired again at 19.0 s, which counted from 21.6 s. It turned ready at 19.8 s, and was paused from 21.6 s.
The answer rightly left it out, but the check took any readiness after a retirement's commit for a new enrolment. It now allows the retirement its notice, which is less than any new enrolment takes.

Seed 3100379 with `--series` failed `WhoCounts` at the same commit, and was a wrong answer. A relay heard a new server 24 ms before a beat, and then slept for 105 ms. Its monotonic clock put the beat before that hello, so the server was left out.
A digest now lists every run that was heard before the relay knew that the instant had passed (`ShortSleepTest`).

Seeds 3100516 with `--large` at `0ebf0a57`, and 3101052 with `--series` at `12ef2693`, failed `WhoCounts` alike. A coordinator that had just started had no link to the peer that heard a zone, and left out a server that was joining there. The second answer was bounded.
We first took the check to be wrong, since no relay of that zone was reachable from there. But the coordinator's other peers knew of the server. They now hand on the lists in force when they greet a peer, and an owner does so for a zone that has no relay.

Seeds 2100128 with `--series` at `f152507e`, and 2300030 with freezes at `f40e6863`, failed `LivingWithMissing` with true answers, and the check was wrong. An agent with a declared clock reported values from 13 and 33 ms after the instant, where the check allowed 10.
The first had slept for 21 ms, and so allowed for either time. The second had been told a wrong time by a relay that lagged, which refuted its clock for good. The guarantees state both.
The check now allows the doubt of round trips to an agent whose host or relay has stood still. That one pause of a relay costs its agents their declared clocks until they restart is a real loss of sharpness, and is not mended.

Seed 3102021 with `--large` fails `Recovery` at `6a1438a2`, with true answers, and the check was wrong. An alert with a tolerance began to fire at the very beat that the check reads. It is unknown until the catalog has its page, and over those long links that took until after the read, 1.2 s past the beat.
The check now allows that for the one beat, and the seed passes at that commit.

Seed 3102082 fails `AlertsEndOnEvidence` at `6a1438a2`, and the check was wrong. With the dead server counted as it was last heard, the ratio was 3.53 against a threshold of 3.3, so the alert was clear by the documented rule.
The check counted the value that the server's signal had reached 27 s after its death, which gives 3.27. It now counts the last that was heard, and the seed passes at that commit.

## Seed 3402000 `--large`: a fault outside the assumptions

At `0b04e5af` a ratio's `reported` missed the truth by a part in 5,000. We first suspected the ratio, but one server's reading was simply of the wrong moment.
Its clock, declared right to 1 ms, had been stepped back by 27 ms, and its agent was then restarted. The new process could not see the step, and its relay knew the time only to 130 ms, so nothing refuted it.

The guarantees name that very case as one that cannot be caught. The simulation means to leave it out, by putting such a clock right before the next start, but did so only for restarts after its own kills, and not for those of churn.
The host now does it before every start. Neither the product nor any invariant changed.

## The sweep of seeds from 3090000

The target was 5,000 new seeds in each mode, and 2,250 ran in all. None ran on a commit after `6a1438a2`.

| mode | seeds, by commit | failed |
| --- | --- | --- |
| with churn | 400 at `12ef2693` | none; 3102082 is of a further batch that was cut short |
| `--series` | 150 each at `f40e6863`, `12ef2693` and `b0aa8721` | 3100303, 3100379, 3101052 |
| `--large` | 150 each at `0ebf0a57`, `12ef2693` and `6a1438a2` | 3100516, 3102021 |
| `--no-churn --hardship FROZEN_CLOCKS,FROZEN_RELAYS` | 250 each at `f40e6863` and `12ef2693`, and 450 at `91c5f0eb` | 3100224 |
