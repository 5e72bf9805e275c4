# Bug 2348: a dead sender's pages end after five minutes

**Open.** When a program that pushes StatsD or OTLP dies, its series are gone after `forget_after`, and their pages end. It has no `up`, so add a rule with `absent` of one of its metrics, or lengthen `forget_after`.

Found by an independent test of alerts.

**Cause.** Neither protocol says that a sender has ended, so the agent takes a long silence for that.

**Why it is open.** A sender that has died and one that was removed or replaced both send nothing. To keep the first unknown would leave a server missing for good after each deploy that changes a tag or a `service.instance.id`. No fix has been tried. An `up` for each pushed job would page for it.

**Test.** `StatsdSeriesTest.aDeadSendersGaugeStaysUnknown` is expected to fail.
