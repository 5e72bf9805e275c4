# Bug 4322: an exporter that is down costs its neighbour's pages of a metric that both have

It is open. It was found on real processes, and version 13 does the same.

**How it showed.** Three servers had `process_open_fds` at 900 under the job `cache`, and at 5 under `hap`. On one `hap` had never answered, and on another it failed later.
`process_open_fds > 500` fired only for the third, and named the two as missing. With `{job="cache"}` it fired for all three.

**Cause.** An agent gives all of an expression's series, or says that it is unknown.

| option | why not |
| --- | --- |
| A condition that keeps the job goes on without the failed input. | The failed input's own pages would end, with no evidence. |
| A reading lists the series that hold, and says that there may be others. | It is the right one, but it changes the reports, and what ends a page. |

**Test.** `UnreadInputsTest.anExporterThatIsDownCostsNoPageOfAnotherThatHasTheSameMetric`, which is expected to fail.
