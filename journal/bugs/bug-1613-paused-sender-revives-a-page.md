# Bug 1613: a paused coordinator's post revives a page for seconds

**Now [an assumption](../../docs/guarantees.md#what-no-design-can-see).** A page that has ended can fire again for a few seconds after a coordinator was paused. Alertmanager's usual `group_wait` hides that.

Found by the audit.

**How it showed.** An ended page fired for up to 4 s after all coordinators were paused.

**Cause.** Alertmanager obeys the last request to arrive, and a paused sender cannot call its request back.

**Fix.** A running sender again calls back a post whose answers have expired (bug 1030). For a paused one its sender, or the next [read of Alertmanager](../reading-alertmanager-back.md), ends the page again.

**Why no sender can do more.** A pause can fall between a sender's last check and its write, however close they are. The request is then a held one, as in bug 1614. The others could put off the end until that sender had settled its post, but they cannot tell a pause from a crash, so the page might never end.

**Test.** `PageDeliveryTest.aLateStartRevivesNoPage`, which is expected to fail.
