# Bug 1744: one failing probe left the rules about the prober's other targets clear

Found by an independent test of a team's first week.

**How it showed.** A certificate was about to expire, and another target of the same prober was down. The rule was clear, and nothing was sent.

**Cause.** The failing probe made the metric unknown on that server. The tolerance passed over it for good, and decided the rule over servers with no such series.

**Fix.** `Unjudged` keeps an alert on each series from being clear once a server's value has been unknown for a minute, so `LeewayAlertUnknown` names the server. An aggregate with no reporting holder is unknown at once. The rule itself still does not fire for that server, since the agent gives no part of an unknown metric.

**Failed attempt.** A further term that counted each rule's holders would have made it unknown at once. It took the rules of `ThousandRulesTest` from 2,000 expressions to 2,600, over a token's limit.

**Test.** `tolerance-of-a-failed-exporter.test`.

**Cost.** An exporter that stays down makes the rules on its series unknown, which is one warning for all of them.
