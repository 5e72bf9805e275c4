# One filter at the source

## The problem

An agent had three mechanisms for each gauge, with three rules, two orders and two messages between beats:

- a filter with a ceiling, which the coordinator planned for each source from that source's last sample;
- alarm margins around that filter, for notices;
- a deadband around the value last sent, for estimates, whose groups were planned a second time.

With cells the coordinator has no sample of any source, so it cannot plan ceilings, and notices would have had nothing to rest on.
The separate paths also cost notices. On `noisy` the leaders used up their alarms, so only 59% of spikes were told within 250 ms,
though most of the others had reached the coordinator as moves.

## The choice

[Each gauge has one interval](../docs/estimates.md#the-sources-filter), around the value last sent.

- **One rule, in the ordinary `Order`.** Each report names the last order, so a lost rule is sent again, and rules no longer lapse.
- **One message.** Every move says when its value was held, so any move can make a notice. An alarm is a move with a flag.
- **One plan.** The subjects of the layout have targets, and the same layout finds the terms that a spike may matter to.
- **The relay applies the noise.** The coordinator gives the bounds and a multiple of noise. Only the relay hears every report, so it measures each
  source's noise and multiplies. Sending that noise to the coordinator would cost a report for each source. That option lost by argument.
- **Alarms keep a budget of their own,** and noise does not move the point at which a spike begins. Otherwise a budget of 0, or a pause, would stop notices. We did not measure the alternative.

The classes concerned went from 4,157 lines to 3,171, without the ceilings' planning in classes that had other work too.

## What it measured

One replay of each. "Before" is `4751128b`, and "after" is `e436752b`, which has cells too. Traffic is in percent of streaming.
"Told" is the share of spikes that a client heard of within 250 ms, by `../shared/referee/spikes.py`. No run had an offence or a false notice.

    ./leeway replay --workload w --record r

| workload, sources, seed | off | off, a max | told | sources send | reports of moves and alarms | orders |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel`, 60,000, 81 | 1.26 to 1.23 | 1.86 to 1.80 | 99.7 to 100 | 11.26 to 11.28 | 0.12 to 0.13 | 0.55 to 0.45 |
| `noisy`, 60,000, 82 | 4.58 to 4.38 | 6.41 to 5.57 | 62.6 to 100 | 12.26 to 12.35 | 0.90 to 0.96 | 0.81 to 0.94 |
| `kestrel`, 12,000, 71 | 1.18 to 1.15 | 1.83 to 1.70 | 100 to 100 | 11.22 to 11.23 | 0.13 to 0.14 | 0.51 to 0.50 |
| `noisy`, 12,000, 72 | 4.70 to 4.51 | 6.71 to 6.17 | 58.5 to 99.6 | 12.17 to 12.21 | 0.88 to 0.93 | 0.78 to 0.76 |
| `storm`, 12,000, 73 | 2.27 to 2.22 | 3.28 to 3.03 | 98.9 to 99.0 | 11.46 to 11.44 | 0.16 to 0.18 | 0.87 to 0.76 |
| `spikes`, 12,000, 74 | 8.75 to **8.91** | 3.57 to 2.68 | 98.5 to 99.9 | 12.25 to 12.22 | 1.42 to 1.11 | 2.19 to **4.14** |

The constants were tuned on the four small workloads, and not on the two large ones.

**What got worse.** On `spikes`, sums are off 18.3% of the time against 17.3%, and relays send nearly twice as many orders. A relay used to replace
at most a tenth of its sources' rules at each plan. Now that notices depend on those rules, a new query cannot wait its turn, so that limit is gone.
Clients of `noisy` get nearly three times as many notices.

## What else was tried

All on 12,000 sources. The first three were before cells.

| | result |
| --- | --- |
| A notice for any rise above the threshold, and not only for a spike | `kestrel` had 5,924 notices against 4,216, and told no more spikes. |
| An order once a threshold is 0.5 bounds too high; 1.2 bounds (**taken**); never for that reason | Orders on `kestrel` were 0.91, 0.56 and 0.42, and all told every spike. The last has no limit on what a stale rule hides. |
| The same tolerance for a rule, however many moves its source sends | A max on `noisy` was off 7.4%, against 6.7% before. We put back the earlier replacement of busy sources' rules. |
| A threshold of 1.3, 1.5 (**taken**) or 1.7 bounds | A max was off 1.60, 1.70 and 1.81% on `kestrel`, and 7.2, 6.2 and 5.8% on `noisy`. |
| A relay passes on a change of a max by 0.8 (**kept**), 0.9 or 1 bound | All reports on `noisy` were 3.89, 3.83 and 3.73, but a max on `kestrel` was off 1.71, 2.02 and 2.52%. |

## Wrong guesses

- **That busy sources' rules caused the extra orders.** Treating them like the others saved 0.03 of 0.94 on `kestrel`. The cause was a max's level, which falls in steps that reach every member.
- **That the layouts were those of live sessions.** A coordinator kept the layout of a zone that had moved away, so that zone's last values held up its part of a max.
  Only `storm` showed it: a max was off 4.25% of the time, and 3.15% once it was mended.
