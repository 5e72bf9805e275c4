# Ceilings for a max whose highest value spikes and falls back

This describes filters in the agents. Since d10ce801 the relay keeps one filter for each group's max, and the agents' ceilings serve for alarms.

Partly replaced by [group reports](group-reports.md). The agents' ceilings and alarm margins were then replaced by [one filter](one-filter.md), and the relay's by the bands of [cells](cells.md).

## The problem

A max meets its bound while every member's filter stays under the top of a band, and at least one member's stays inside the band. The obvious band is around the
present max. But error rates spike and fall back within seconds: the band would go up, every member would be ordered a
higher ceiling, and at the fall every member would be probed and ordered again.

## Options

Replays of 70 s of kestrel (commit 0948782, `-Dhist`).

| the band is set by | orders | filter changes passed on | coordinator_reports | all_messages |
| --- | --- | --- | --- | --- |
| the last answer | 1.95 | 143,600 | 1.99 | 14.72 |
| the lowest of the last six | 0.55 | 96,300 | 1.83 | 13.24 |

About 60,000 of the filter changes in each row are the first beat's, and about 0.4 of the orders are answers to time checks.

## Choice

The lowest of six. A rule has two parts: a value may move freely under the ceiling, and gets a narrow filter above it. A spiking leader therefore gets
a close filter by itself, and goes back under its ceiling by itself, while another member's filter is still inside the band. Ceilings are put
only partway up to the band, so that the band can sink without an order.

## Alarms

An alarm goes off 0.4 of the allowed width above the filter. That is low enough that a jump of twice the bound above
the answer always trips it. The first version measured from the filter even when a sum kept that filter narrow, and the
per-source allocators then raised alarms worth 0.7% of streaming that no client wanted. The trip point is now never
below the ceiling.

A surge trips every gauge of a third of the fleet at each of five steps. So a source may raise one alarm a second, and
one in 15 s in the long run. A spike that gets no alarm is sent in the next report, as its peak.
