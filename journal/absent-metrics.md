# A server that does not have a metric

## The problem

A server with no `gpu_util` gauge was `value_unknown` in `sum(gpu_util)` for ever, like one whose collector had failed. Users had
to invent a label for each metric.

## The options

| option | why not |
| --- | --- |
| Go by the gauges in the agent's latest hello. | An agent that restarts without a gauge shrinks the sum, which stays `bounded`. |
| Each server lists the metrics that it lacks. | A new metric for ten servers needs a change on all the others. |
| Each report says "absent". | Sound, but a dead server that never had the metric widens the sum, and a restarted agent says "absent" too. |
| **Chosen:** the roster keeps every metric that the source has had since it enrolled. | |

Membership stays a durable fact that all coordinators share, and no evidence code changed. `MemberSet.countingFor` narrows a
selector's members to a term's. It returns the same set when no zone excludes anybody, so terms share their work as before.

What is left: a server that has never had a gauge because of a typo looks like one that should not have it. So an answer
counts such sources in `excluded`, and the list of sources can name them.

A relay compares only what the agent declares (`Member.fingerprint`). Otherwise an agent that dropped a gauge would apply
again at every beat.

## When agents report expressions on demand

There are two different statements, and a term over a gauge makes only the first:

1. *This source cannot have it.* That is durable, and holds while the source is silent.
2. *At T it had no such series.* That is evidence, and holds only for a source that reported for T.

A term over series makes only the second. Every selected source is a member, and is missing while it is silent. "No such series" is a third kind
of reading, beside a value and unknown. The rule above carries over: an agent says "no series" only of an input that it has read since it started, and
"unknown" until then. [series-through-the-cluster](series-through-the-cluster.md) has the rest.

`MetricRetention` and `Membership` check the claims, each with a planted bug.
