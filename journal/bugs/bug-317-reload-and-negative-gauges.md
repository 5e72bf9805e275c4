# Bug 317: a reload could end the daemon, and negative DogStatsD gauges accumulated

Found by the review of the agent that examined bbc28c73.

**How it showed.** Both were found by reading. If an input had not stopped within two intervals, neither the new config nor the old could bind its port. A gauge
that was sent `-3|g` twice was -6.

**Cause.** Only an input's own thread closed it. To Etsy's StatsD a minus sign means a change, and to DogStatsD it does not.

**Fix.** The reloading thread closes the input itself. A value with a minus sign makes a gauge unknown, unless the gauge is 0, when both readings agree, or it
has been sent a change with a plus sign (`StatsdGauge`).

**Test.** `DaemonTest.aReloadFreesAPortThoughItsInputHangsAndTakesItBackIfTheNewConfigFails` and
`StatsdSeriesTest.aNegativeGaugeIsUnknownUnlessItIsClearWhetherItIsAChange`.

**Cost.** A gauge whose first change is a fall is unknown until it is set again, unless its sender has sent `+0|g`.

**Attack.** A review found that a sampled change to a gauge was taken for all its changes, which [bug 303](bug-303-statsd-lines.md) tells of. It found nothing
else.
