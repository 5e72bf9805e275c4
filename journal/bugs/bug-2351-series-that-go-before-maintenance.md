# Bug 2351: an `absent` paged in a maintenance that began after its series went

**Mended.** [Profiles](../profiles.md) date the loss of each name. Where only a label or a value tells the holder from other servers, the maintenance must start first. The rest of this entry tells of the earlier fix.

Shown on real processes by an independent test of alerts.

**Cause.** `RestingHolders` suspected only the servers whose maintenance began as the series went. Counts do not say which server had them.

**Fix.** An `absent` is unknown while all the servers that last had its series are in maintenance. A relay records when each server loses a question's series, and keeps that through its sessions. `LastHolders` asks for the records of the servers in maintenance, and compares them with the instant and the count of holders that it last saw. The request is a `Recall` with another key, which an older relay leaves unanswered.

**What was rejected.** To suspect every later window would let a rolling maintenance of other servers hold back a true page. One list of holders for each question would name servers that the query does not select, since queries with different selectors share a question.

**Tests.** `absent-of-last-holders.test`, `absent-of-shared-terms.test` and `QueryScriptsTest.anAbsentIsUnknownInAMaintenanceThatFollowsItsSeries`. `anAbsentIsUnknownInAMaintenanceThatFollowsItsSeriesAndARestartOfRelays` is expected to fail.

**Cost.** If the last server of a failing service enters maintenance during the wait, the page comes only after that window. A relay keeps up to 4 MB of records, and a byte for each server of each question. While an `absent` has no series, two records are asked for of each server in maintenance, once. Processor time was not measured.
