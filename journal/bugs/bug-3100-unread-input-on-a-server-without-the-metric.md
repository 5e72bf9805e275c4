# Bug 3100: an unread input makes its server missing from other servers' metrics

Found on real processes, while trying other inputs of the kind that [one input's trouble](../one-input-and-its-limits.md) had mended.

**How it showed.** A load balancer had HAProxy's metrics. A database server had only a node exporter, whose folder of text files was missing. `sum` of an HAProxy metric was a 422, with the database server missing as `value_unknown`.

**Cause.** A text file may hold any name, and an agent gives a name up only to another input of its own server. It cannot know that the name belongs to another job elsewhere.

**Options.** A coordinator could leave out every unread member once some other member has the series. But a server whose HAProxy exporter had never answered would then silently leave a bounded sum.

**The fix.** The agent asks the cluster [which jobs give the metric](../unread-inputs.md).

**Test.** `UnreadInputsTest.anUnreadInputOfAnotherJobOnAnotherServerCostsNothing`.
