# Where samples can be read in two ways

**Problem.** Public bug reports against Prometheus and its exporters were replayed on a real cluster, and four gave bounded answers that were wrong.

| bug | input | answer | truth |
| --- | --- | --- | --- |
| 1421 | one event | `increase(x[5m])` was 0.995, so `>= 1 for 30s` never fired | 1 |
| 1423 | a counter that is cached for 12 s, with timestamps | a rate of 0.4 or 0.6 | 0.5 |
| 1429 | a counter that appears at 40 | an increase of 0 | 40 |
| 1430 | a counter of 7,000 that falls by 0.01 | a rate of 707 | 0.001 |

In each, the agent chose one reading of its samples and reported it as certain. It has intervals, so it can report both.

## The scaling of `increase`

The widths are calculated for a steady counter and samples 0.9 s apart.

| option | width at 20 s | width at 5 min | one event passes `>= 1` |
| --- | --- | --- | --- |
| scale to the window, as before | 0 | 0 | about half the time |
| start inside the window and only scale up, as Prometheus does | up to 4.5% | up to 1.8%; 25% at times with OTLP's 60 s | yes |
| from the steps that are inside to all the steps that touch the window | 4.5% | up to 1.8%; 20% with OTLP | yes |
| hold the rise and the scaled rise | up to 2.2% | up to 0.9% | unknown half the time |
| **the same, but never below the steps that are certainly inside** | up to 2.2% | up to 0.9% | yes |

Interpolating the step at the window's edge would have kept a steady counter exact. It lost because it gives 0.4 of an event, which is a guess again.
The last rule costs one more row of the window, and only while the window covers more than its length.

## Counters that appear or fall

A new counter's first value counts as anything from none to all. That costs availability: an alert on it is unknown for a window, where it used to be wrongly clear.
`_created` removes the cost. It is looked up only when a counter appears, comes back or falls, so a steady scrape pays only for parsing it, and no input needed a change.
An exporter's clock may be behind, so a counter is taken for old only if it says that it is five minutes old.

A fall that keeps over half of the total holds both the fall and a reset. Judging by how fast the counter had been rising would be narrower, but needs a history and is one more guess.
Holding both for every fall would never be wrong, but a restart would then hide all the events of a window behind the fall.

## Timestamps

A window of its own for each series would have ended the rows that all series share. Each row keeps instead how far each series' timestamp was from the reading, which is one more number for each series and row, and only on pages that have timestamps.
A sample whose timestamp goes back is unknown. Dropping it, as Prometheus does, would put the rise of all the dropped samples into one short step.

## What is left

A reset that leaves a total no lower than before is still not seen, even with `_created`, unless the series was away. Seeing it would mean comparing every creation time at every scrape.
