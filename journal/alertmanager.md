# Sending alerts to Alertmanager

*Replaced by [pages](pages.md).*

Partly replaced: the catalog now remembers what has fired and whom it waits for ([bug 402](bugs/bug-402-silence-resolves-a-page.md)), and a silent beat seldom pauses a `for` ([bug 404](bugs/bug-404-for-fires-on-spikes.md)).

## The problem

An alert was only a field of an answer. It must page, and none may be lost or left firing across a failover. Two things make that
harder than it is for Prometheus. An alert has a third state, `unknown`. And coordinators differ in what they know: one that has just
started finds an alert with `for 10m` unknown for ten minutes, while its peers find it firing.

## Who remembers what is firing

These were weighed by walking through the failures. Only the last was built.

| option | why not |
| --- | --- |
| One elected coordinator sends. | Its successor does not know what was sent, and a leader that cannot reach Alertmanager silences everything. |
| All send what they find firing, as a pair of Prometheus servers does. | An alert that turns unknown lapses, which tells the on-call engineer that it is resolved. One that clears during a failover is left firing until it lapses. |
| The same, but each keeps an alert firing until it finds it clear. | A coordinator that is cut off starts again what the others have ended. A restarted one has forgotten. |
| The catalog keeps the firing alerts. | A write for every change of state, most of them during an incident; and no alerts at all without a quorum. |
| **Chosen:** each coordinator reads Alertmanager's active alerts, and posts the difference. | It costs a GET with each change, and every 15 s. |

The rule is in `Reconciler`: start what certainly fires, end what is certainly clear, and renew the rest unchanged. Coordinators never
disagree in what they know, so they cannot fight, and there is no state to hand over. Two details came from races:

- A clear answer ends an alert only if it is later than the alert's start. Otherwise a coordinator that is 50 ms behind its peer ends it.
- An alert of a query that a coordinator has never seen is left alone, since its copy of the catalog may be behind.

[A later entry](ending-alerts.md) says when a clear answer is not enough to end an alert.

`AlertmanagerTest` replaces every coordinator under a firing alert, and asserts that the webhook was told "firing" and "resolved" once each.

## Naming the servers at fault

A max does not say whose value it is: relays report a group's extreme as one value, which is where the savings come from.

| option | why not |
| --- | --- |
| Carry the leader's id with every extreme. | It changes the trusted formats, names only one server, and does nothing for sums and counts. |
| Give every alert a ranking all the time. | Thousands of quiet alerts would pay for names that nobody reads. |
| **Chosen:** register a ranking as an ordinary query while the alert fires. | The names come a beat or two late, and the query shows in lists. |

It needs nothing new of agents, relays or the evidence code, and admission applies to it as to any query.
