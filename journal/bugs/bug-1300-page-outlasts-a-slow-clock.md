# Bug 1300: a page never ended if Alertmanager's clock was behind

Found by a test of the clients and connectors, with a real Alertmanager.

**How it showed.** With Alertmanager's clock 2, 3 or 30 s behind the cluster's, a page was still active 100 s after its alert was bounded and clear, and nothing warned of that.

**Cause.** Alertmanager ignores an end that is still to come by its own clock, if it has a later one. Each resend dated the end at the latest answer, so the end stayed ahead of that clock.

**Fix.** An end that is sent again keeps its first date.

**Test.** `ReconcilerTest.anEndThatAlertmanagerHasNotTakenIsSentAgainWithItsFirstDate`.

**Cost.** None with good clocks. Otherwise a page ends at the first resend after Alertmanager's clock has reached its end, so at most 15 s after that.

**The first case again.** With skews of 3 and 30 s the page ended after 15 and 31 s.

**Attack.** With a skew of 5 s and three coordinators, an independent test found firings again, deletions and ends all right.

**Test today.** `MirrorTest.anEndReachesAnAlertmanagerWhoseClockIsBehind`. The first test was deleted with the reconciler, and the bug came back as [1780](bug-1780-slow-alertmanager-clock.md).
