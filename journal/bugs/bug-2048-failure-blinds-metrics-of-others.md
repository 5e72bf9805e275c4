# Bug 2048: a backend that is down, or a new exporter that fails, makes healthy windows unknown

**Open.** While a flag such as `haproxy_server_up` is 0, a metric with its prefix that only other backends have is unknown, and so are its windows for one window more. A newly added exporter that starts with `jmx_scrape_error 1` empties the windows of the server's other inputs too: give that input a `metrics` list.

Found by an independent test of the fixes of the agent. The fixes of 1806 and 1808 had a part in it.

**How it showed.** One TCP backend was down for 8 s, and the HTTP rates of all healthy backends were unavailable then and for a window afterwards. So was a rate of another input, after 8 s of a new JMX exporter's failure.

**Cause.** `ExporterHealth` keeps no note of which metrics a part had while it was up, so any metric that lacks the part may have lost it. The JMX exporter's flag may own any metric, so its `Loss` is of all metrics, those of other inputs included.

**Why it is open.** To trust a part that still has some series would give a wrong sum where an exporter keeps only a count of that part's failures.

**Test.** `ExporterHealthTest.aBackendThatIsDownLeavesTheMetricsThatItNeverHad`, which is expected to fail. The JMX case has no test.
