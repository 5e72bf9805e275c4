# Bug 404: `for` fired on single spikes

Found by the reviews of alerts and clients and of the promises on real processes that examined bbc28c73.

**How it showed.** A server was over the threshold at one beat in four, and was always heard. Bystanders took turns to lose a report, and `for 10s tolerate 1 missing` fired at the seventh spike.

**The cause.** Every member that had reported was a witness, and any beat that lacked a witness was left out of the window, without limit. The window was also shifted in place,
so a failure that was learnt late could make the alert fire a beat early.

**The fix.** A failure over the members that reported starts the wait again. A beat is left out only if every server that can be at fault is silent, and a wait may leave out one window in all.
`AlertHistory` keeps the verdicts of the latest beats, and works the state out from them.

**The tests.** `alerts-for-lost-reports.test` and `AlertHistoryTest`. Two parts of `alerts-end.test` asserted the old rule, and were replaced.

**The cost.** If the server at fault of an aggregate is silent for a beat, the wait starts again. So an exporter that fails once a minute keeps `max(...) > x for 5m` from firing.
An alert on each series does not have that cost.

**The attack.** A review followed drafts and late reports through `AlertHistory` in each order, and found no way to fire across a failure. `AlertHistoryTest` now has both of the reported orders.
`EpisodeModelTest` demands that a `for` fires exactly when it has held for a window, while bystanders come and go. The replaced parts of `alerts-end.test` are as strict as before.

**A second attack** read `AlertHistory` and `AlertDecider` for a wait that outlasts a failure, and found none. A failure that an overflow keeps from clearing an alert still starts the wait again.

**Test today.** `alerts-for-lost-reports.test` and `AlertHistoryTest`. [Pages](../pages.md) have replaced episodes and their tests.
