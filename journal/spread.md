# When the fleet cannot report in 50 ms

## The problem

With 240,000 sources on one machine, and with a million on a thousand, some sources were silent at every beat, and different ones each time.
An agent and its relay spend about 33 µs on a report, so 240,000 need 8 processor-seconds, and 32 cores cannot take them in under 250 ms.

That alone would only make answers older. A lease runs from one report to the next, so a source that is *always* 300 ms late keeps it. But
reports that queue for processors come in no steady order. One that came at 60 ms and then at 300 has been silent for 2.04 s.

## Options

| | 240,000 sources, one run each, with 10 of the 32 cores busy with other work |
| --- | --- |
| As it was. | At most 42% of the queries were bounded at any look, and links kept breaking. |
| [A cheaper beat](cost-of-a-beat.md), and relays that wait when many sources are late at once. | 62.6% bounded, age p99 1.08 s. |
| And the zones' slots spread over 330 ms. The bench also fed its agents from 8 processes, not 4. | **100% bounded, age p99 0.54 s.** |

We thought of two ways to choose the spread, and built neither:

- **From the size of the fleet.** Real agents and relays mostly have processors of their own. A large fleet of those would get older answers for nothing.
- **Each relay stretches its slots when it sees lag.** Once they are stretched the lag is gone, so it would have to keep shrinking them to find out, and every
  move of a slot is an order to each source and a risk to its lease.

So it is an option of the coordinator, `--spread`, and the bench works it out from its own sources and cores. Kestrel on 32 cores keeps 50 ms.

## What it costs

Answers are older by the spread. The deadline stayed at 550 ms, so at 350 ms a lost report has 130 ms to be asked for again.

A relay that has just taken over does not know when a source was last heard, and reckons its silence from the previous beat. With a late slot that is
more than a lease, so the source counts a beat later. We first reckoned from the slot. A review showed that this could hide a lapse of 0.3 s, if
the source had not yet been given that slot. Taking it out then failed 13 simulated seeds in 2,000: the new relay counted nobody at its first beat, was
replaced as useless, and so was its replacement, for ever. A starved fleet could have done the same at 50 ms. A new relay that is alive now gets two beats.

## To repeat it

    ./leeway bench --sources 240000 --queries 5000 --metrics 3 --coordinators 4 --seconds 70 --seed 21
