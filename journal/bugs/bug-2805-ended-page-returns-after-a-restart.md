# Bug 2805: an ended page came back after all coordinators had restarted

Found by [the audit of the final code](../audit-with-restored-checks.md#the-other-parts), in `no_alert_is_false`.

**How it showed.** One zone's trouble ended 1.1 s before all seven coordinators were killed. Its four pages ended 8.4 s after the restart. They came back 0.2 s later with their old starts, and ended again after 2 s. No coordinator was paused then.

**The likely cause,** found by reading, since the run was not repeated. Every coordinator posts every page at its start. It held back a closing page only within 4 s of the closing, and the restart had taken 8 s. So all seven posted starts in the beat in which one of them ended the pages, and over lossy links a start came last.

**Fix.** A coordinator [reads Alertmanager](../reading-alertmanager-back.md) at its start, and for 15 s posts no page that is there already.

**Test.** `MirrorTest.aCoordinatorThatHasJustStartedPostsAPageAtOnceOnlyIfAlertmanagerLacksIt`. The run that showed it was `testing/audit/run --seed 28052 --links lossy --only series`.
