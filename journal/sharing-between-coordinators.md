# How coordinators share a query

## The problem

Half of kestrel's queries have members at more than one coordinator. They must split a sum's width without a round trip
in the beat, and mend an answer that comes out too wide when no one of them can see that it is.

## Everyone gets every partial

The starting design sends partials only to coordinators that have a subscriber. We send them to all.

- Each coordinator sees that an answer is too wide, and narrows its own part. No request is needed.
- Each has every answer, so a client that fails over is served at once, and reads, history and the Prometheus API need
  no forwarding.
- Each knows the levels that ceilings are set by, so the successor of a dead coordinator does not start from nothing.

The price is traffic that grows with the square of the coordinators: 0.08% of streaming with four. It is the first
thing to change if a cluster needs dozens, and [clusters of more than five have since changed it](sharing-the-queries.md).

## Splitting the width

Replays of 70 s of kestrel; commit 0948782 has all three.

| each coordinator's share goes by | coordinator_reports |
| --- | --- |
| its members | 2.541 |
| its pools' noise^(2/3), sent with each partial | 2.538 |
| *after the other gains:* noise^(2/3) | 1.834 |
| *after the other gains:* moving shares until the local prices are equal | 1.819 |

We expected prices to matter, and they do not: with 75 zones each, coordinators are statistically alike. Sharing by noise stays because it costs one number and is right when they are not alike. Equalising prices is a feedback loop
across machines, a beat out of date, for under 1%.

## To repeat it

Today's code has only the chosen rule.

    python3 ../shared/workloads/make.py kestrel w --seconds 70
    ./leeway replay --workload w
