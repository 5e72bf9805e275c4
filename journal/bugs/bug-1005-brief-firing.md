# Bug 1005: an alert with `every` that fired briefly was seldom sent

Found by a test of queries and alerts, with real processes.

**How it showed.** `max(g) > 90 every 200ms` fired for 0.3 s. Watchers saw it 15 times of 15, and Alertmanager 5 times.

**Cause.** A notifier looked at the latest answers every half second.

**Fix.** It also looks as soon as any group begins to fire, with 50 ms of rest between looks. An episode that has ended before Alertmanager replies is still not sent, which is [bug 1280](bug-1280-brief-firing-during-a-read.md).

**Test.** `ActiveAlertsTest.eachBeginningOfAFiringIsToldAtOnce`. A review saw it fail when `AlertOnsets` tells of no firing. It still passes when `Notifier` ignores the news, so only the first case, below, shows that half of the fix.

**The first case again.** Alertmanager received 15 of 15 starts, against 8 before. It told its receiver of only 9, since its own `group_interval` of a second passes over so short an alert.

**Cost.** While groups keep beginning to fire, a notifier takes up to ten times as many snapshots of the alerts.

**Test today.** [Pages](../pages.md) have replaced episodes and their tests. The nearest is `PageDeliveryTest.aBriefFiringReachesAnAlertmanagerThatIsSlow`.
