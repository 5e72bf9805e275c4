# Bug 800: one server without a gauge opened the sum for every silent server

Found by the independent check of the promises, with the audit.

## How it showed

In the [audit](../../docs/audit.md), one agent without `load` joined a fleet of 300 that had it. From then on a silent server that did have the gauge left `sum(load)` open above, and an average or a count too.
It had cost only its own range. So a query that tolerated its dead was no longer within its bound, and an alert on a sum was unknown. The answers were true.

## The cause

The fix of [203](bug-203-gauge-hides-series.md) has such a query read as series, and a missing member of a query of series may have any number of them.
But a plain aggregate takes [only the gauge](bug-730-hidden-gauge.md) of a server that has one.

## The fix

`GaugeReading` says of which members a term reads nothing but gauges. Such a member has one series at most, so its part of a sum is in its own range, and its part of a count is 1.

## The test

`ranges-in-a-mixed-fleet.test`, among the scripts of `QueryScriptsTest`. It also demands that the sum stays open for a server without the gauge, and for a query whose series may hide the gauge.

## What it cost

A missing member of such a query is looked up in the roster. No format changed.

## A zone that is silent as a whole

Its members were only counted, and so left the sum open. They are now counted in two kinds, once for each version of the roster, and those whose gauges alone are read cost their own ranges.
`SeriesOfAGaugeTest` has a silent zone of each kind. Since [the fix of 810](bug-810-member-without-the-gauge.md), it takes a server with series of the gauge's name to have such a query read as series.

## Attack

A review, by reading, looked for a missing member with more than one series, or with none. An `or`, an offset and a server without the query's labels all keep the open range, and a sum still allows for no series at all.
A server that is joining keeps the open range too, for a beat or two.

**A further attack.** A script with a negative range held every possible sum, count, minimum, mean and median while a server was silent, and an alert on a count stayed unknown. If no server that reports passes its test, such a count is unavailable, and not widened.
