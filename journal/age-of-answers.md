# Where an answer's age goes

## The problem

In simulation an answer is 51 ms old. On one machine with 60,000 real agents the baseline's 99th percentile was over
0.4 s, against a target of 0.25. We logged the time of each stage in a coordinator, on a busy machine:

| stage | ms after the beat |
| --- | --- |
| the last digest arrives | 80 to 130 |
| the partial is made | 25 to 45 more |
| the answers are built | 15 to 30 more |
| they are encoded and written | 5 to 8 more |
| the last client has parsed its own | 15 to 25 more |

## What we changed

- **Slots.** Each source had a random offset, so every zone had one near the end of the 50 ms, and all digests were made
  and read at once. Now a zone's reports come together, and zones at different times: the first digest arrives at 7 ms.
- **Evidence is read as each digest comes**, for the groups that the last beat asked about, and once for terms that share
  members. It is held in flat arrays.
- **Only answers that can be finished are built.** Every query's answer had been built up to six times a beat: at the confirmation, at
  each partial, and at the deadline.
- **A probe's answer is summarised only for the terms that were probed.** Before, it redid the whole partial.
- **Plans are made in small tasks**, and pools priced every third beat. This shortens no answer, but writes, spike notices and
  heartbeats had waited for a whole plan.
- **A returning coordinator gets its zones a few at a time.** With a quarter of the fleet at once and no compiled code, it
  missed a deadline, and cost the storm workload its bounded share away from faults (98.8% then, 100% now).

They were measured together, in [../docs/benchmarks.md](../docs/benchmarks.md), and not one by one: the machine was too
busy at the time for differences of 20 ms to show.

## Wrong guesses, and costs

We expected the coordinators' arithmetic to be the cost. It was cache misses: an update to a partial, with two entries, took 10 ms,
in walking every term's slices to find out that they had not changed.

Slots seem to have a price on one machine: all_messages on noisy rose by 0.2 to 0.8 points. A simulated fleet's threads
fall behind where slots cluster, and we think that relays then ask for reports that are merely late. A replay, where
computing is free, shows no such rise.

## What is left

About half of the age was then the burst itself: 60,000 agents and their relays on the same 32 cores. The rest was one thread in
each coordinator. We meant to summarise zones in parallel next, but [made that thread's work cheaper](cost-of-a-beat.md) instead.

## To repeat it

The bench prints the ages. The times of the stages came from logging that was not kept.

    testing/tools/reference-run.py kestrel --seed 1
