# Series on agents

*The running totals of its windows have been replaced ([exact-agent](exact-agent.md)), and so has its handling of OTLP pushes ([split-collections](split-collections.md)).*

## The problem

A server had at most 32 numbers, each named in its config, so every new question was a rollout. An agent must now hold thousands of labelled
series and evaluate what the cluster asks, within 100 MB and 2% of a core. A benchmark runs 60,000 agents in one process.
[docs/series.md](../docs/series.md) has the resulting rules. Only the chosen designs were built, so the alternatives below lost by argument.

## When to evaluate

| option | for | against |
| --- | --- | --- |
| at each report, from queued scrapes | half as many evaluations | A costly expression delays reports and alarms. Scrapes stay in memory for a beat. |
| **chosen:** at each scrape, on the input's thread | A report only looks results up, and a result stands from one time to another, as a gauge's value does. | Every other evaluation is never reported. |

Only declared gauges are sampled on the agent's own thread, since the simulation runs sources without any other.

## History

A window of raw samples takes 29 KB for each series at `[1h]`. A window here keeps at most 66 rows, whatever its length. A counter's row is its
running rise, so a rate is one subtraction and still sees every reset. Other functions' rows summarise the samples since the row before, so
they miss no sample. The price is that a long window's start is off by up to 1%.

History belongs to one selector and window, and not to a metric. A new matcher therefore waits for its own window, even when another query has kept
the same series. Keeping every series of a metric would end that wait, but one query for three series would then hold 5,000.

Labels are worked out only when the list of series changes, and a steady scrape allocates nothing in the store. With 60,000 stores in one
heap, each with 200 series and 8 expressions (a script that was not kept, on a busy machine):

| for each agent | |
| --- | --- |
| memory | 68 KB, so 4.1 GB in all |
| a scrape | 18 µs and no allocation; the first takes 56 µs |
| reading 57 keys for a report | 5 µs and 3 KB |

Adding up before keeping history would save most of that memory for `sum(rate(...))`. It was not built: no real agent needs it.

## What cannot be known

- **A new counter's first value.** Counting it is right for a new counter, and a spike of 10^12 for an old one whose collector had failed. A page does not
  say which it is, so pages follow Prometheus and lose it. Pushed inputs and the library do know, and count it.
- **A sender that has not been heard.** After a restart, half of a server's senders look like all of them. So a pushed input is unknown for its first
  `max_silence`. That is why the default is 10 s, although OpenTelemetry's SDKs push once a minute.
- **When an OTLP counter rose.** Sampling the latest totals every second, with pushes every 5 s, would put one to three pushes in a 10 s window.
  So each sender's metric has its own feed, which is published once a push, at the sender's time.

## Exponential histograms

The first idea was to show them as classic `le` buckets on one fixed ladder, which would need nothing new in coordinators. A ladder of 9% steps from a
microsecond to a gigabyte has 400 keys, which do not fit a datagram, and a sender at a coarser scale cannot say how many values are below a finer step.
So each bucket that has been used is a series, labelled with both its edges.

## Libraries

The agent library may need only the JDK, whose matcher can take exponential time. `Regex` is a small bounded backtracker for the common part of RE2,
and a fuzz target compares it with RE2/J. The daemon reads OTLP with protobuf's and OpenTelemetry's own classes. For JSON it fills the same messages
from Jackson's stream, because protobuf's JSON reader needs Guava and Gson.

## What it costs

One real agent and cluster, 2,000 counters that are all in use, and 40 queries with windows of up to a minute. CPU is over 60 s, after 75 s of
warming up, on a machine with a load average of over 40 on 32 cores. In each run all 40 answers were bounded at the end, and the 30 without groups were
within 0.01% of the known rates.

| input | peak memory | CPU | command |
| --- | --- | --- | --- |
| a page, two runs | 82 and 81 MB | 0.72% and 0.75% | `testing/tools/agent-cost.py` |
| OTLP's JSON every 5 s | 92 MB | 0.97% | `testing/tools/agent-cost.py --input otlp` |
| OTLP's JSON every second | 96 MB | **3.4%** | `testing/tools/agent-cost.py --input otlp --push-every 1` |

The last misses the aim of 2%. Unlike a page, a push is parsed in full, and its labels are built again each time.

Two trials used scripts that were not kept. A real node exporter, OpenTelemetry's Java SDK (cumulative and delta, both kinds of histogram) and StatsD together gave the
expected answers to 14 queries, in 79 MB. Then one metric exploded in each of the three inputs at once, to 200,000 series on the page. Only those three
were unknown, the agent peaked at 104 MB, and all were bounded again 35 s after it ended.

## A wrong guess

A window counted as filled once its oldest kept sample was as old as the window. But the sample that is kept is the one *nearest* to the start. With steps of 0.9 s,
which is the real step, that is always 9.9 s old, so `[10s]` never filled. Every test had used steps of 1 s or random ones. The run of 60,000 stores showed it, by reporting
one key where 57 were due.
