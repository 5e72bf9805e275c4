# Bug 3062: a rule could be blind for an hour, and raise nothing

Found by a test of operating Leeway, with real processes.

**How it showed.** After two agents of three had crashed, a rule on a short and a long window was unknown while a third of requests failed. Alertmanager got neither its page nor `LeewayAlertUnknown`. A rule that had just been applied was as quiet.

**Cause.** `LeewayAlertUnknown` allowed a rule its longest window to fill. Reading that code showed a second hole: while any group fired, the whole answer was firing, and nothing looked at the groups that it did not list. So one server's page hid that a rule was blind to the rest.

**Fix.** Any group that is unknown counts, listed or not, and whatever the reason. The only exception is a series that [is read in turns](../wide-incidents.md).

**Not chosen.** The rule could have paged on its partial long window. But a rate over a window that lost samples is too low, and a ratio of two such rates has no bound. The warning could have been kept for rules of which another part holds. But a lone long window is just as blind.

**Cost.** A new rule with a window of over 15 minutes raises one warning, with `reason="warming_up"`, until its window has filled. A burn-rate rule does so only while its short window burns, since it is clear otherwise.

**Tests.** In `OwnAlertsTest`, `anAlertThatStaysUnknownIsAnAlertWhateverTheReason` and `oneServersPageDoesNotHideThatARuleIsBlindToOthers`.
