# Bug 303: StatsD lines were dropped or misread

Found by the review of the agent that examined bbc28c73.

**How it showed.** With `hits:1|c:1|c` among its lines, a rate of 50 was bounded at 10. In `calls,peer=10.0.0.1:8080:1|c` the port was counted as a value. Sets
were reported as no series.

**Cause.** `StatsdLine.parse` returned null for what it did not know, which was ignored. It also skipped unknown fields, and split at the first colon.

**Fix.** A line with a name is either understood in full or makes its metric unknown. That includes a line with a timestamp, and packed values after Influx
tags. Only events, service checks and lines with no name are ignored.

**Test.** `StatsdSeriesTest.aLineThatCannotBeReadSpoilsItsOwnMetricForAWhile` and `StatsdTotalsTest.aRiseThatCannotBeCountedLeavesItsCounterUnknown`.

**Cost.** Sets, and metrics that are sent in those forms, are unknown. A sender whose OTLP cannot be read leaves all its server's series unknown, and the log
says so.

**Attack.** The parser held, and the exact reference now sends these dialects. The names that are made into gauges had three faults: `gauges.NAME` was whichever
of two tag sets came last, `rates.NAME` took a negative count off its rises, and a sampled change was taken for all the changes. Each is now unknown, and has a
test in `StatsdTotalsTest`.

OTLP had the same fault as StatsD. A request that could not be read was refused and forgotten, a second request in one body was dropped, and a sum with no
temporality was taken to be cumulative. Each is now unknown (`OtlpSendersTest.aRequestThatCannotBeReadMayHaveHadAnyMetric` and
`aSumThatDoesNotSayWhetherItIsOfDeltasIsUnknown`).

**A second attack** found that a POST with no body, as a check of the port's health may send, made all of a server's series unknown and emptied OTLP's windows. It can have had no metric, and now costs nothing
(`OtlpSendersTest.aRequestWithoutABodyHadNoMetric`). Tags that alternate, sampled changes and negative counts held, by reading. The three tests whose inputs were replaced keep every assertion.

**A third attack** found that an empty body still cost every series if its type was JSON. It is now an empty request, as in protobuf, which the same test shows.

**A fourth attack** sent empty and cut requests over a bare socket. A body that was promised and never came is not taken for an empty one. Four other things were wrong, and are mended:

- An empty body that was said to be gzipped still cost every series.
- A body in an unknown `Content-Encoding` was read as plain, and could pass for protobuf with no metric. It is now a request that cannot be read. `OtlpServerTest` shows both.
- The tags of Librato, Graphite and SignalFx (`hits#code=200`, `hits;code=200`, `hits[code=200]`) became part of a new name, so `hits` lacked those lines. They now make it unknown.
- A negative count was accepted if it was packed with a greater one (`hits:5:-3|c`). `aLineThatCannotBeReadSpoilsItsOwnMetricForAWhile` shows both.
