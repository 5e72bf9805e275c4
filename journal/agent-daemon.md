# The daemon: never frozen, and small

## A dead input

A value that stands after its input has died makes a bounded answer wrong, and nothing downstream can tell. Timeouts do
not cover it: a read from a dead disk, or a server that drips its headers, ignores them. So the guarantee does not rest
on the collector at all. Each value has a maximum age in the agent, and a collector that stops setting it need do nothing
more. A thread for each input then keeps a hung one from delaying the rest.

Two inputs cannot show their own death. A dead nginx has as quiet a log as an idle one, so the log is read only together
with `stub_status`. StatsD has only silence, so it has a setting for how much to put up with.

## Counter resets

These were compared by argument, and only the last was built.

| on a reset | trouble |
| --- | --- |
| assume that it restarted from zero, as Prometheus does | loses what was counted between the last sample and the reset: a silent dip |
| be unknown until a whole window has passed | one restart widens every answer for up to 10 minutes |
| **leave that step out of the window, time and all** | for a while the rate is over a little less than the window |

## Sampling away from beats

A timer of 1 s against a beat of 1.8 s has nine phases, and an agent that starts in an unlucky one changes its values
within its clock's uncertainty at every fifth beat. So samples divide the beat evenly, and one falls 100 ms before it.
The agent's own idea of the beat is used, and not the wall clock, which may be wrong. A slow read could still end on the
beat, so setting the value waits out those few milliseconds.

## Memory and CPU

The limits are 100 MB and 1% of a core; [docs/agent.md](../docs/agent.md#what-it-costs) has the conditions. With all four
inputs, the JVM's defaults on a 32-core machine gave 283 MB and 1.12%, and used 4.2 s of CPU in the first 90 s. The serial
collector, a 4 MB young generation, the first compiler only and two malloc arenas gave 70 MB, 0.99% and 2.1 s. The
options were not measured one by one. A second run, with keys and on a busier machine, gave 241 MB and 1.68% against
72 MB and 1.87%: the options save memory and start-up time, but no steady CPU that we can show.

We expected the access log and the Prometheus page to cost most. By thread, they took 0.10% and 0.12%, and receiving 100
StatsD datagrams a second took 0.58%. Draining that socket on a timer would save most of its wake-ups, but a burst could
then overflow the socket and be missed without a sign. We kept the wake-ups, and with that much StatsD the
daemon does not keep under 1%.

## What the first tests of the agent and the protocol found

- A NaN set within 3 ms of a spike hid the spike, because both went into one slot's minimum and maximum. An infinite
  value was announced as a spike, and moved the trip point out of reach until the next report. A slot now keeps its known
  values apart from whether all were known.
- A relative half-width of zero came off the wire as an absolute one. They mean the same, and are now the same.
- The property that a `ClockSync` always holds the true time failed when a host asked the time, slept, and noticed the
  sleep, all at one reading of its monotonic clock: the late answer was taken for one asked after waking. The fault was
  the model's, since no host can suspend and resume in under a microsecond of its own running time. Its sleeps now take
  2 microseconds, and with nothing else changed it passed 30,000 histories.
- Three writers on two cores starved the reader of a gauge's history, which gave up its time slice at every failed
  attempt: the race test took 33 s. Trying 500 times before each yield brought the same test to under 2 s.

## What it cost with gauges alone

The figures below are for gauges alone, from before StatsD kept every name. They are peak resident memory, and CPU over 3 minutes after 90 s of warming up, with the default interval and a real cluster.
There were two runs, on a virtual machine with 32 Xeon cores and OpenJDK 17. Other work kept it overloaded, more so in
the second run (load averages of about 65 and 90), so the difference in CPU cannot be put down to the keys.
They are of an early version, `441e216`. Only the first row was measured again at `1d24298`, once and without keys: 65 MB and 0.17%.

| inputs | without keys | with keys and TLS |
| --- | --- | --- |
| host | 64 MB, 0.13% of a core | 70 MB, 0.26% |
| and nginx, at 1,000 requests a second | 66 MB, 0.28% | 71 MB, 0.46% |
| and a Prometheus page of 1,000 series, and 1,000 StatsD lines a second in 100 datagrams | 70 MB, 0.99% | 72 MB, 1.87% |
| and a relay, serving only this agent | 78 MB, 1.17% | 94 MB, 2.28% |

So the aim of 100 MB is met throughout, and that of 1% of a core is met for the host and nginx but not with this much
StatsD, which was over half of the third row when measured by thread. A relay that serves a whole zone will need more
of both. The memory depends on the JVM options that `leeway` gives an agent: the third row takes over 240 MB without
them. `LEEWAY_JAVA_OPTS` overrides them.

The library's `set` was timed with the microbenchmarks in `testing/jmh`.

| JMH at `1d24298`, on the same machine while it was busy | time | allocated |
| --- | --- | --- |
| reading the clock, for comparison | 24 ns | 0 |
| `set` | 51 ns | 0 |
| `set` on one gauge from four threads (most calls are dropped) | 25 ns | 0 |
| `set` when every call is a spike | 111 ns | 2 bytes, on the agent's thread |
