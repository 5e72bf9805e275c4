# Rates of series that come and go

This is about rates that are reported as gauges. For `rate()` in a query, see [series-on-agents](series-on-agents.md).

## The problem

`Rate` left out any step in which a series came or went, and averaged the steps that remained. If that happened at every
scrape, only old steps remained: with a 30 s window, a rate that went from 100 to 900 stayed bounded at 100 for 24 s.

## What was chosen

A step's rise is the sum of the rises of the series that are in both its samples. The alternative was a window for each
series. That holds up to 2,000 series times 6,000 steps in an agent with a heap of 128 MB, and adding the rates of series that
lived at different times counts too much. It was not built.

The cost is that what a series counts before its first sample or after its last is not seen. Counting its first value
would be right for a new counter, but a spike for an old one that has just been selected, and a page does not say which it is.

## Other stale values of the same kind

| case | before | now |
| --- | --- | --- |
| a Micrometer meter is removed, or a total is NaN or infinite | the old rate, for a window | unknown |
| a counter is reset at every sample | the old rate, for a window | unknown from the second reset |
| an input works again after an outage shorter than the window | the rate from before the outage | unknown, then a new window |
| nginx serves, but its log has stopped | the old error rate, for a window of up to 10 minutes | unknown after 5 s |
| a page with no length and no chunks ends within a line | part of a number, and part of the sum | unknown |

Still as [documented](../docs/agent.md): a StatsD value stands for `max_silence`, StatsD's tags and a page's timestamps are
ignored, and a page with no length that is cut exactly at the end of a line cannot be told from a whole one.

    mvn -Dquick test -Dtest='RateTest,MeterGroupTest,*InputTest,HttpPageTest' -Dsurefire.failIfNoSpecifiedTests=false
