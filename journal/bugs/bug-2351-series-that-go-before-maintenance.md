# Bug 2351: an `absent` paged in a maintenance that began after its series went

**Partly open.** If a service stops before its server's maintenance starts, and its zone changes relay or its rule is edited in between, the wait of its `absent` runs on, and pages. So does one that shares its work with others, on a server with over 16 values of their label. Start the maintenance first.

Shown on real processes by an independent test of alerts.

**Cause.** `RestingHolders` suspected only the servers whose maintenance began as the series went. Counts do not say which server had them.

**Fix.** An `absent` is unknown while all the servers that last had its series are in maintenance. A relay records when each server loses a question's series, and keeps that through its sessions. `LastHolders` asks for the records of the servers in maintenance, and compares them with the instant and the count of holders that it last saw. The request is a `Recall` with another key, which an older relay leaves unanswered.

**What was rejected.** To suspect every later window would let a rolling maintenance of other servers hold back a true page. One list of holders for each question would name servers that the query does not select, since queries with different selectors share a question.

**Tests.** `absent-of-last-holders.test`, `absent-of-shared-terms.test` and `QueryScriptsTest.anAbsentIsUnknownInAMaintenanceThatFollowsItsSeries`. `anAbsentIsUnknownInAMaintenanceThatFollowsItsSeriesAndARestartOfRelays` is expected to fail.

**Cost.** If the last server of a failing service enters maintenance during the wait, the page comes only after that window. A relay keeps up to 4 MB of records, and a byte for each server of each question. While an `absent` has no series, two records are asked for of each server in maintenance, once. Processor time was not measured.
