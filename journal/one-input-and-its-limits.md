# One input's trouble is its own, and limits apply to what queries select

**The problem.** With real HAProxy, Varnish and the node exporter, three kinds of page that Prometheus sends were lost. A missing folder of text files
made every metric of the server unknown. One idle route left every latency quantile at [0, 30000]. An HAProxy with 1,344 slots was `over_limit` for a rule
that selects 42 series. A dashboard's "All" was refused at 33 names, and some OTLP senders were never used and never told.

## Whose metric is it?

An input that has never shown a healthy page may have any metric. These were weighed by argument.

| option | cost |
| --- | --- |
| It may have any name, as before. | One harmless error blinds the server. |
| It has only what it has given, as in Prometheus. | A backup's age in an unreadable text file would pass for no series, and its alert would be clear. |
| It has any name that no other input gives. | Of two copies of one exporter, the one that never answered would silently leave a bounded sum. |
| **The same, unless it has given the name, lists it, or is of the other's kind.** | Two copies with different jobs, of which one has never answered, are added up as Prometheus does. |

Inputs are of one kind if they have one `job`, or share the metric that reports the failure. Nothing gives way until an input's first read has ended,
or each start of the agent would bound a sum of the quickest input alone. Nor does anything give way for a selector that picks the troubled input's job.

The first version passed its tests and the reproduction, and still lost a page beside real servers. A rule file's windows may be partial, and the empty window of the input that had
given way counted as one that was still filling. Only the comparison with Prometheus in `testing/prometheus/cdn.py` showed it.

A flag of failure must be a gauge by its `# TYPE`, and never over 1. The names of the flags about collecting are still a convention that the agent knows, since nothing else on a page says what a flag is.

## A bucket that a histogram lacks

It lies between zero and the next bucket above. The bucket below would be a closer bound for the real count, but Prometheus adds zero there, and the interval must hold Prometheus's number.
Taking a lacking lower bucket to be exactly zero is right for nginx-lua-prometheus, and wrong for a histogram that merely starts higher. A page does not tell them apart.

Mending the agent alone would have passed the reproduction, and failed as soon as the idle route was on another server. A zone's sum cannot bound it either: the next bucket that
all servers have holds the busy ones' requests too. So a relay goes through its servers' readings again, but only when their buckets differ. Between zones only a first bucket is divided,
since its two remainders are in cells of their own. Other gaps between zones still give the span of the edges that all share.

## Limits

| option | why not, or why |
| --- | --- |
| Raise 5,000 to 50,000. | A page of 10,000 slots has 566,000 series, and each wanted metric would be held whole. |
| Hold the union of what selectors find. | One panel that selects everything would take the alert's series with it, and each small selector would be charged for the union. |
| **Hold what each selector finds, once a metric is too large.** | Each stands or falls alone. Series that two selectors share are charged twice, and nothing of a sifted metric is recorded. |

A selector that arrives during a read finds no list of its own, and is not evaluated until the next. It never takes another's list for the whole.
Equal shares of 24 MiB left three inputs 8 MiB each, which is two selectors of 10,000 series, so pages may borrow a sixth of the heap.
At first a loan was noted only after the read, so several large pages could each have filled the whole pool at once. A read that outgrows its share now holds what is left until it ends.

These are three alternating runs each of `testing/prometheus/large_page.py SLOTS`, with a real HAProxy, on three cores of a busy machine. The alert for the server that was down fired in every answer.

| slots | the page | the agent's time for a read | HAProxy's | the agent's peak |
| --- | --- | --- | --- | --- |
| 1,000 | 57,000 lines, 3.9 MB | 0.053, 0.050, 0.055 s | 0.018 to 0.021 s | 91 MB |
| 10,000 | 566,000 lines, 40 MB | 0.646, 0.696, 0.664 s | 0.243 to 0.266 s | 113 to 115 MB |

Ten times the page takes both programs about thirteen times as long. Counting the lines of unwanted metrics without decoding them, with two smaller savings in the parser, took a read of 10,000 slots
from 1.12 s to 0.73 s in single runs. They were not measured apart. Each line of a sifted metric that no selector finds is still parsed at every read.
With four more rules that select whole metrics or most of them, two were over the limit and said so, the alert still fired throughout, and the peak was 171 MB.

A list of values is a lookup, so it is exempt from the limit of 1,000 characters, and its expression is sent in pieces. Sending digests of the values would have kept to one datagram only up to
about a hundred values, and could select a wrong series. The name of a passed limit travels with the names of failing inputs, so no text is added to the path of answers.

## Names and formats

A total whose start moves at each export may be a right total, or deltas under the wrong temporality that happen to rise. So it is refused, and not used.

Prometheus 3 gives `le` one spelling in every metric whose type is a histogram, so it would not find `le=~"00.100"` either. That was read in its parser and not run, and nothing was changed.

Always asking for OpenMetrics, as Prometheus does, would rename some counters under stored queries. So a page with counters is tried once, and keeps OpenMetrics only if that adds `_created` and loses no name.

## A trial by a second reader

These ran on real processes, on a busy machine, once each.

| tried | outcome |
| --- | --- |
| Two copies of an exporter, of which one gives no page. | **Broke** under different jobs: [bug 3300](bugs/bug-3300-copy-under-another-job-is-left-out.md). It held under one job, with `redis_up 0`, and through a restart or a crash with `state_dir`. |
| 40 histograms with random unlike edges, on five servers in three zones, in 280 queries. | Held. All 300 healthy intervals held Prometheus's value, and so did those after one and then two servers were killed. |
| Five pages of 80,000 series in one agent with the default heap, and 40 queries of whole metrics. | Held. 13 were bounded and 27 `over_limit`, a narrow alert paged, and the process peaked at 220 MB. The pages that borrow first keep the spare memory. |
| A page that changes between text and OpenMetrics every 7 s. | Held. Its rate stayed bounded and right. |
| Lists of 2,200 values, up to the limit of 10 MB. | Held. 120 were right, also after a restart of the agent, the coordinator and the catalog, and the next was refused. `LongListsTest` now has a token's limit. |
| A long list with unescaped dots, anchors or a suffix. | Refused with a message, since it is no plain list. |
| A long list, and an agent of version 11. | **Broke:** [bug 3302](bugs/bug-3302-long-lists-and-old-agents.md). |
| 600 origins down on one HAProxy. | **Broke:** [bug 3301](bugs/bug-3301-over-500-at-fault-on-one-server.md). |
| `drop` and `keep`, in 27 ways of saving the file and 17 of writing a rule. | Each file was read, or refused with its line or cause. A rule on the input's own `job` fitted no series, so `keep` emptied the page in silence. That is now refused. A `keep` that fits nothing in another way still gives no warning, and `--check` counts a large metric's series before any are dropped by their labels. |
