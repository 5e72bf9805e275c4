# Following the truth between beats

Estimates are now on by default, within [one budget](one-budget.md) that they share with alarms and polls. Alarms no longer have a path of their own: see [one filter](one-filter.md).

## The problem

The number in front of a client was further from the truth of the moment than its bound 7% of the time on kestrel, and
18% on noisy. We call that share *off*. Of kestrel's 7.0 points, a max of error rates made 5.3: a spike begins or ends, and the
client hears at the next beat. Other maxes made 0.7, and sums 0.9, mostly of racks and sites. With an exact value at each beat,
sums would be 0.6; the rest is the distance from the middle of an answer to the truth.

There was little to spend: about 0.6% of streaming at the sources on kestrel and 1.2% on noisy, and less at the coordinators,
where a lone move counts twice, as a message and as a report.

    ./leeway replay --workload w --estimate-budget 4        # prints off_share and each kind of message
    testing/tools/tracking_charts.py w

## Who speaks, and when

These are from a throwaway numpy model of 60,000 sources, with 30 ms from a move to the client. *b* is a query's bound.

| for a max and a min | kestrel: off | sources | reports | noisy: off | sources | reports |
| --- | --- | --- | --- | --- | --- | --- |
| deadband b, above the lowest of six answers + b/2; all passed on | 1.4 | 0.13 | 0.26 | 6.5 | 1.09 | 2.17 |
| the same, above the lowest + b | 2.7 | 0.09 | 0.18 | 8.7 | 0.83 | 1.67 |
| deadband 1.6 b, above the lowest + b/2 | 4.4 | 0.08 | 0.16 | 10.1 | 0.86 | 1.72 |
| deadband 1.6 b, narrower for sources in many queries; lowest + b | 4.2 | 0.07 | 0.14 | 10.8 | 0.72 | 1.43 |
| **deadband b, lowest + b; the relay passes on only what changes a group** | 2.1 | 0.08 | 0.15 | 7.0 | 0.82 | 0.97 |

A threshold at the present max, and not the lowest of six, left half of the error: when a spike ends, nobody knows the
runner-up. The relay's filter is what makes noisy affordable, so we built that. The model flattered it, since its relay knew
other zones' values. The real one costs 1.3 for a max on noisy.

For sums, a deadband of b/2 took kestrel's 0.59 points to 0.31 for 0.04 at the sources, and noisy's 2.5 to 0.8 for 0.30. Deadbands
priced over all of a source's queries did no better for the same messages, so each source just takes its strictest bound.

## A zone's common move

In a surge each source's move is too small to send, yet every sum moves. Nine sampled sources a zone send theirs, and the relay
passes on the median as one report. On storm's first surge, 99.9% of the 1,968 sums that moved by twice their bound showed it
within 400 ms. The worst second was 23.3 from sources and 2.0 into coordinators.

We hoped that the same sample would follow a site's everyday drift. It does not pay. With the sample's deadband at 2.5 times
its scatter in place of 5, kestrel's sums went from 1.22% off to 1.09%, for 0.66 more at the sources. It is now 9.

## What the real code taught

Replays of 9,600 sources, with the budget out of the way unless it is named. Cost is moves and their frames, in percent of streaming.

| on noisy | max off | all off | cost | sources |
| --- | --- | --- | --- | --- |
| as first tuned | 6.7 | 4.3 | 1.84 | 12.84 |
| relay's tolerance 1.1 b, not 0.8 b | 9.3 | 5.2 | 1.57 | 12.84 |
| deadband 1.4 b, not 0.9 b | 8.6 | 4.9 | 1.66 | 12.59 |
| threshold 1.5 b above the level, not 0.8 b | 7.9 | 4.7 | 1.76 | 12.51 |
| batches 70 ms apart at the relay, not 15 | 8.6 | 5.0 | 1.68 | 12.84 |
| a higher floor for terms with few queries | 12.4 | 6.3 | 1.40 | 12.48 |
| no moves for sums | 6.8 | 5.4 | 1.43 | 12.51 |
| budget 3.6, met by widening sums and maxes alike | 15.2 | 7.6 | 1.18 | 12.31 |
| budget 3.6, met by raising noisy sources' thresholds | 31.2 | 13.1 | 1.12 | 11.94 |
| **budget 3.6, met by widening sums first** (by 3 times as much; now 17) | 9.0 | 5.9 | 1.34 | 12.32 |

Nearly every way of saving on a max costs about 10 points of its off for 1 of reports. Giving up sums is far cheaper, so the
budget does that first. Replacing a source's rule only when it is out by 45%, not 20%, cut orders from 0.61 to 0.14 for 0.1 point.

## Wrong guesses

- **The middle of an answer is not the level of a max.** Ceilings make it sit most of a bound too high. With the level there, a max
  on kestrel was 6.6% off, and 4.1% with the level at the answer's low end.
- **Six beats are too short a memory.** A run of spikes lifts the level, and the fall is then not seen. It now rises by at most
  0.2 b a plan (4.1% to 3.6%).
- **Most of what remained was a bug.** A spike that came before the relay's first plan was never ended, and held up its max
  for the whole run (3.6% to 1.4%). We found it by listing the errors one by one, not by tuning.
- **Two moves a second from an agent are too few.** A noisy leader moves at every step.
- The new invariant found two more: estimates for an answer that had been overtaken in the same turn, and expiry judged by the
  early end of the time after a host had slept.

## How fast the budget is met

The multiple of noise is corrected by the 0.4th power of the overspend at each plan. On white noise that is slow: 40 s in, the cost was
1.89 against a budget of 1.33. With a power of 0.8 it overshot, to 0.77, and on noisy it took a max from 7.8% off to 9.4%. So some of
noisy's figure in a short run comes from spending a little over the budget (1.38) while the multiple settles. We kept 0.4.

## What stays separate

Alarms and notices keep their own path from agent to coordinator. A notice is certain, and must work with no budget and for a
query that opts out. They share what they can: an alarm counts as a move, so no value is sent twice, and spikes now travel between
coordinators in the same batches as estimates. That saved 0.15 on noisy.

## Why the budget was 0 by default

A budget of 4 met the targets for off and for source_messages, but not those for coordinator_reports: 2.05 against 1.8 on kestrel, and
4.97 against 4.7 on noisy.

We turned it on all the same (`8582d001`), because in a real run of kestrel it took the share that is off from about 7.5% to 1.3%. We guessed
that `planet` had room for it, and that was wrong. With seed 301, sources sent 12.49% (limit 12), messages were 1.15% (1) and reports
3.70% (3.5). So the default went back to 0, until [one budget](one-budget.md) and [cheaper beats](slack-that-is-used.md) made room.
