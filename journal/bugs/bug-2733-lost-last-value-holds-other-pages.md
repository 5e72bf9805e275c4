# Bug 2733: a recovered server kept its page of a `topk` while another culprit's last value was lost

Found by an independent test of restarts and restores, with real processes.

**How it showed.** Two servers paged under `topk(3, disk) > 90`. One died, the coordinator restarted, and the other recovered, but kept its page. The pages of `disk > 2 * scalar(min(disk))` even outlasted that server's maintenance.

**Cause.** A server whose last value is lost counts as at fault for every group. A group's own server was consulted only where the tolerance left the group unknown, and here it cleared it.

**Fix.** Its own server is consulted in both cases: its report, as in [bug 2681](bug-2681-other-pages-wait-for-a-blank-term.md), and its retirement or maintenance. A page that really depends on the lost value, as a comparison with the fleet's minimum does, still waits, which is [bug 1623](bug-1623-last-values-end-with-a-session.md).

**Test.** `PagesEndOnEvidenceTest.aServersPageEndsThoughAnotherCulpritsLastValueIsLost` failed before in all four cases.

**Cost.** That of [bug 2681](bug-2681-other-pages-wait-for-a-blank-term.md).
