# Bug 2043: windows over gauges missed spikes that the daemon had read

Found by reading, in an independent test of the agent's inputs.

**How it showed.** In a test, a gauge that was read every 100 ms had a spike of 200 ms, and `max_over_time` was 1 for 1,000.

**Cause.** Gauges were sampled every 0.9 s, whatever `interval` was.

**Fix.** They are sampled at the shortest interval of the inputs that have gauges, if that is less.

**Test.** `ReportedSeriesTest.aWindowOverAGaugeThatIsReadOftenSeesAShortSpike`.

**Cost.** Such a daemon evaluates its windows over gauges more often.
