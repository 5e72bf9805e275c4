# Windows across the samples that a restart lost

## The problem

Only rates outlasted a restart of the agent, and nothing outlasted a reboot. So a rule about reboots paged nobody (1751), and a rolling upgrade took every server out of `predict_linear(x[6h])` for six hours (1822).
An edit of an exporter's `timeout` took its server out of a 40 s rate for a minute.

## A limit on one side

A lost sample can only raise `changes`, `resets` and `max_over_time`, and only lower `min_over_time`.

| option | outcome |
| --- | --- |
| Always report the open interval. | Not built. The server would no longer be missing, so no tolerance could cover it, and one restart would open a fleet's `max`. |
| Report it while any window fills, as after a crash. | Not built. The agent would not know which series it had before, and so would end their pages. |
| **Keep the window across a clean restart, and report a condition on each series only if it holds of some series whatever was lost.** | Such a rule pages at the first report. Every other answer is as it was. |

The open end was at first 1e300, and a minimum then came out wholly open. It is now 1e100, which is far from the numbers that stand for NaN in a report.

## Means and slopes

No finite interval holds a mean that lacks a sample, so a strict query still waits. One that allows partial windows has asked for what Prometheus would give. Slopes and variances are treated as means are.
A sum or a count never goes on, since the lost samples would read as a fall.

Such a server is counted in `partial` by one more marked selector in the counting term. The mark has a label of its own, since an agent of version 11 drops any test of `__partial__` that it does not know, and would have counted itself.
A flag in each reading would be simpler for that count, and would mend 2302. It needs a new count in relays' tallies, digests and partials, and was not built.

An agent that is asked about its [forgotten senders](forgotten-senders.md) replies "unknown" while such a mean spans the loss. That keeps a page that names the server from ending on it. A page that names nobody does not ask.

## A reboot

All saved times are of the monotonic clock, which a reboot starts again. They are not rewritten. A restored feed adds a constant to its new samples' times, so that its old clock seems to run on.

That constant comes from the wall clock, which may be wrong after a boot. But the checkpoint also has the cluster's time as the agent last knew it. Any error then shows as a slip at the first round trip,
before the first report, and widens or empties the windows as a pause would. A checkpoint of an agent that never knew the time is still refused. This was tested with simulated clocks, and not with a real reboot.

## A reload

A changed exporter's input takes over the feeds of the one that it replaces, if both read the same series. Nothing is lost, so nothing needs bridging.
