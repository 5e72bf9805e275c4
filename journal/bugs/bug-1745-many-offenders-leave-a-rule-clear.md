# Bug 1745: a rule that held for 600 series of one server was clear

Found by an independent test of rule files.

**How it showed.** With 50 queues over the threshold the rule paged. With 600 it was clear, and nothing was sent.

**Cause.** The server was missing as `over_limit`, and the tolerance passed over it although it would stay so.

**Fix.** No tolerance clears an alert over a server whose reason is lasting. The alert is unknown, and `LeewayAlertUnknown` names the server. Other servers' groups still fire and clear. The limit of 500 groups stands.

**Test.** `tolerance-of-a-living-server.test`.

**Cost.** The page of an alert without groups cannot end by a tolerance while such a server is a member.
