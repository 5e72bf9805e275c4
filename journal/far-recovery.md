# Recovering when the others are 80 ms away

Most of these rules have been replaced: see [suspect, then drop](suspect-then-drop.md), [placement by distance](placement-by-distance.md)
and [how long a beat waits](answer-deadline.md).

## The problem

On [36 machines in two regions](separate-machines.md) four recoveries took 4.0 to 5.3 s, against limits of 3.5 and 4 s, and stepping the clocks
of 2,000 servers left their queries only 76% bounded. We had guessed at the causes twice, mended what we guessed, and missed again. None of it
showed on loopback, and the simulation has no HTTP clients, TCP or ZooKeeper.

So we stopped guessing and built the two regions on one machine: a network namespace for each host, two bridges, and between them two TAP devices and a
process that holds each frame for 40 ms. A run of ten faults takes three minutes. `testing/audit/run --links far` does the same.

## What it showed

| symptom | cause | change |
| --- | --- | --- |
| Watches moved to a far coordinator at 25 a second. | More were to be let in at once over a long path, judged by the quickest opening. One that found a connection left open by a put took no time, and passed for the path. | Such openings are ignored. |
| Cut from its relays, a coordinator kept its zones for two beats. | A relay dialled it twice more before complaining, though its link had just gone silent. | That silence counts as the first failure. |
| After a heal, relays took up to 1.7 s to be back. | The kernel repeats a SYN after 1 s. The back-off added up to 0.25 s, and again after the redirect. | A connection gets 0.5 s, and only quick failures are backed off. |
| Coordinators took 2 s to find the catalog again. | They paused for four times as long as an attempt *took*, to spare the processor. Waiting 80 ms, or for nothing, led to the longest pause. | The pause follows the processor time used. |
| Stepped clocks silenced *other* sources. | An agent slept until its report was due, so it found the step at the beat. A thousand then said hello at once, at a one-core relay's busiest moment. | It looks at its clock 120 to 360 ms before each beat. |
| Answers were withdrawn, and came back 0.3 s later. | The deadline fell in the middle of a failover. | [An extension of the deadline](deadline-extension.md). |

Reading the relay's rule, we also found that a site which had been cut from *every* coordinator would blame its owner when it came back, be
adopted by another, and have the owner barred from taking zones for five minutes. Now a failure counts only if some coordinator had just been heard.

The changes were measured together, on the real machines: see [the last three runs](separate-machines.md#three-more-runs).

**One recovery still took 4.2 s** there, with a coordinator cut from its relays. A zone's two relays search on their own. When the one that stood by
complained first, it was adopted and took over, and the reports that the other held were lost with a beat. Now it leaves the complaint to the active relay for
three more failures, and a coordinator keeps a relay that complains until the next deadline. In the rehearsal, five such cuts at different points of the beat went from
2.3, 3.2, 4.0, 2.9 and 3.3 s to 2.2, 2.4, 2.3, 2.4 and 2.7 s.

## Wrong guesses

- We had blamed the regions' slow heal on the far catalog member. The answers were waiting for relays, which need no catalog.
- We took one cut from the relays, at one point of the beat, to show that adoption was mended. It was the worst point that mattered.
- We expected the stepped clocks to show in the rehearsal. They did not: its relays had faster cores and no tunnels. That cause came from the real
  run's record, in which each step cost the beat that followed it and no other.

## Considered, and not built

- **Timing a lease by the source's own stamps,** so that a relay that is 0.2 s behind lets no lease run out. A report that the network held back would then
  hide a silence, and the design forbids that.
- **Evicting a coordinator as soon as it loses the catalog.** Until it is evicted it cannot know of new queries, so those are widened, for up to 5.5 s.
  Standing queries are not affected. But a busy coordinator or a slow disk looks the same, and hasty evictions are what
  [brought down a million sources](separate-machines.md).
- **Placing zones with a coordinator in their own region.** It would save the 40 ms, and a cut between regions would move no zone. It needs
  regions in the catalog and a second rule of balance. It has [since been built](placement-by-distance.md), from measured round trips.

## What is left

- The look at the clock is one more wake-up a beat. It is probably why 60,000 agents now take 1.3 to 1.4 cores and not 1.2.
- A step in the last quarter second or so before a beat is still found at the beat.
- A relay that stands by may be first back after a heal, and take over. If that is just at a beat, its zone loses that beat. So the worst heal
  is about a second and a beat and an answer's age: 3.1 to 3.5 s.
- A paused relay is noticed only at a beat, which is lost. The worst case is two beats, 3.9 s.
