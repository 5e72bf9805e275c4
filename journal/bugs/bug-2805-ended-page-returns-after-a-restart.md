# Bug 2805: an ended page came back after all coordinators had restarted

**Open.** If an alert's trouble ends just before all coordinators restart, its page can end and then fire again for about 2 s. That was seen once, over lossy links. No remedy has been tried.

Found by [the audit of the final code](../audit-with-restored-checks.md#the-other-parts), in `no_alert_is_false`.

**How it showed.** One zone's trouble ended 1.1 s before all seven coordinators were killed. Its four pages ended 8.4 s after the restart. They came back 0.2 s later with their old starts, and ended again after 2 s. No coordinator was paused then.

**Cause.** It was not traced. A far coordinator's start may have arrived after another's end, as in [1614](bug-1614-held-start-revives-a-page.md), or this may be a case that the fix of [2101](bug-2101-crash-restarts-an-ended-page.md) misses.

**Test.** No small test shows it. It showed in the one run of `testing/audit/run --seed 28052 --links lossy --only series`, which was not repeated.
