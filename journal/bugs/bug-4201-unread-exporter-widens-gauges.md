# Bug 4201: an exporter that had never answered widened the queries of plain gauges

**Symptom.** In the audit's `daemons` over lossy links, 29 answers about gauges named a restarted daemon as missing, with open ends, until its exporters had been read. It had none of those gauges.
In the simulation, one server whose exporter never answers kept `sum(load)` of other servers widened for good. The answers were true and usable. No release had it.

**Cause.** A server is in doubt about a metric that nobody gives. Who gives one was read from the profiles, and a server that has only gauges of the library has none. The manual says that a name which only gauges and pushed series have is another input's.

**Mend.** No server is in doubt about a metric that some agent declares as a gauge, unless an exporter that has been read gives it too. `UnreadInputsTest.anUnreadInputCostsNothingToAMetricThatIsOnlyAGauge` has both cases.
