# Bug 2611: a recovered server kept its page while another part of its rule had no server left

Shown on real processes by an independent test of the fix of [bug 2533](bug-2533-tolerance-covers-the-only-member.md).

**How it showed.** A web server paged under `hot > 100 or absent(req{pool="db"})`, and the only database server died. The web server recovered, but its page stayed until the other came back. So did that of an `unless on ()`.

**Cause.** Groups that are not listed are unknown while any term lacks all its members, and a server's report spoke for its own groups only if those failed.

**Fix.** The other terms' lists then decide. A server's page ends if it is missing from no term, and each list that could give its group is whole and lacks that server.

**Test.** `PagesEndOnEvidenceTest.aRecoveredServersPageEndsThoughAnotherPartOfItsRuleHasNoServerLeft`.

**Cost.** None. The fix of [bug 2681](bug-2681-other-pages-wait-for-a-blank-term.md) has replaced this one.
