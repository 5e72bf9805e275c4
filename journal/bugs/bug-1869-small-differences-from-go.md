# Bug 1869: templates and Prometheus's API differed in small ways

Found by an independent test of rule files.

**How it showed.** `$$`, `%[2]s`, `%x`, escaped bytes, a guarding `and`, and `+Inf` came out otherwise. A posted query was cut at `#`, and `/api/v1/alerts` gave a replaced label twice.

**Cause.** The templates lacked those cases, forms were decoded as URLs, and labels were made to give way twice.

**Fix.** Each now does as Prometheus does.

**Test.** Six lines of `templates.txt`, checked with `promtool`; a row of `ApiTest.repliesAsDescribed`; `RuleEndpointsTest`.

**Cost.** None.
