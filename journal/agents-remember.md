# Agents remember

## The problem

A window held only what its own expression had seen. So a new `[1m]` query took 61 s to answer, and a rolling restart of 73 s left a tolerant `[5m]` rate unusable for 362 s (bug 1452).

## Options

| for the memory | outcome |
| --- | --- |
| **chosen:** record each scrape without loss, and play it to a new window | No new argument is needed for resets, stamps, gaps or new counters, since the same code sees the same scrapes. |
| Keep a column for each series, and work windows out from it as Prometheus does. | It lost by argument: every evaluation would cost a window's length, and every rule would be written twice. |
| Keep unread series at a coarser step. | It lost by argument: a new `max_over_time` or `sum_over_time` would differ from a standing one. Full resolution turned out to fit. |
| Gorilla's bit codes. | Not built. Runs and changes of decimal digits need only the varints that we had. Counters that all rise by a random five digits take 3.3 bytes a sample. |

| for a restart | outcome |
| --- | --- |
| **chosen:** save the recording, and the state of only those windows that it cannot fill | A restored window catches up by the same path as a new one, whenever its order arrives. |
| Save only the recording, and keep it as long as the longest window. | It lost by arithmetic: a day of 100 counters is about 20 MB. |
| Date the gap by the wall clock, so as to outlast a reboot. | It lost by argument: nothing bounds that clock's error, and the gap is part of a rate's divisor. The monotonic clock runs on within a boot. |
| Carry StatsD and OTLP over too. | It lost by argument: datagrams and changes of a sender's start time go unheard meanwhile. |

The file is rewritten whole every 30 s. That is 10 MB for the page below, in which every series changes. Appending only new chunks would write far less, and was not built.

## Results

Five daemons ran side by side for 24 minutes on a busy machine, each with the page and queries of `testing/tools/agent-cost.py`: 2,800 series and 100 expressions.
Processor time is the median of eleven stretches of two minutes, after the first. All 80 queries were bounded at the end of each but the last, when other work filled the cores and 70 were.

| | share of a core | peak memory |
| --- | --- | --- |
| at f152507e, with no history | 1.98% | 97 MB |
| with the recording, checkpoints and [the flat agent](flat-agent.md) | 1.08% | 107 MB |
| **chosen:** and a heap that keeps 10 to 30% free | 1.13% | 95 MB |
| and more inlining by the quick compiler | 1.05% | 109 MB |
| or the optimising compiler in its place | 1.09% | 106 MB |

We had guessed that the optimising compiler would win, as it was nearly three times as fast in a tight loop. At one scrape a second it gained nothing.
Taking a page's usual lines from their bytes cut parsing from 3.9 ms to 2.2 in that loop.

`testing/prometheus/deploy.py` ran once, with 20 daemons. The rate was 100% usable through the restarts, and the alert fired after 76.3 s, against Prometheus's 75.2.

## Traps that we met

- **An input that has closed** was invisible to a new expression, which was harmless while that had to wait a whole window. Closed feeds are now remembered, and are in the checkpoint.
- **Playing just one window's worth was not enough.** The exact fuzzer, given a new question at each step, found a series that was away at the window's start and so passed for a new one. Playing now begins at its last sample. Our first mend did so only if it had already come back, and new seeds found one that came back a scrape later.
- **A crash loses samples that the agent had read,** and one may have been the spike that an alert is firing for. So only offsets and sums of rises bridge a restart.
- **We first let every function bridge a clean stop.** A check put back the file of an earlier clean stop, and `max_over_time` was bounded without a spike that the run between had read. No file can prove that it is the last, so every restart now follows a loss.
- **A metric can be lost whole.** One appeared after the last checkpoint and left the page, and after a kill its alert was bounded and clear, with the spike 8 s old. Before checkpoints, every restart had that fault. An empty window must now fill or bridge as any other must.
  To do so only where a checkpoint shows an earlier run would have left an empty disk wrong. The price is that a new server is missing for one window even from queries of metrics that it lacks. We have not measured that in a fleet.

Partial windows for a new server are not built. An agent cannot tell a new id from a lost history, so its relay would have to tell it.

## What the record of lost time costs

One daemon with `state_dir` read a page of 2,000 counters each second, for 19 rates and a maximum over a minute, and a count. Each commit ran once, on a busy machine.

| | before the fixes of 1801 to 1822 (149041e4) | after them |
| --- | --- | --- |
| share of a core, over a minute | 1.27% | 1.27% |
| resident memory, after a few minutes | 76 MB | 77 MB |
| missing after a crash: count, rate, maximum | 3, 61, 61 s | 3, 61, 61 s |
| missing after a clean restart | 2, 2, 62 s | 2, 2, 62 s |

A crash now costs a whole window, however long that is. Before, a rate went on if the last checkpoint was under a fifth of its window old, so this run's short window shows no difference.

OpenTelemetry's JavaScript SDK sent a counter, a gauge and a histogram in protobuf, and was killed and restarted once. No bounded answer was wrong.
A page over HTTPS was read with its own `ca_file`, and was down with another. `[host]` gave 8.0 for 8 Mbit/s that left by a real bridge. It has not been run on a real bond.
