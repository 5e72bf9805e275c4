# Bug 1060: a correction of its query made a long-dead server hold a page

Found by a test of queries and alerts, with real processes.

**How it showed.** A server was dead before `max(temp{site="a"}) > 90 tolerate 2 missing` fired. One without labels joined, and the server at fault recovered. The page never ended, and waited for the dead one.

**Cause.** An episode excuses members by the name of what they lack, which was the text of the term's expression. A correction changes that text.

**Fix.** A member is excused only while it lacks every value that the query asks of it, so no value need be named (`MissingMembers.excusable`). The first fix named the selectors and windows, which caused [bug 1067](bug-1067-culprit-excused.md).

**Tests.** `excused-through-a-correction.test` and `excused-of-an-early-alert.test`.

**Cost.** A member that lacks only some of a formula's values is no longer excused of those. Such a formula cannot be decided over the members that reported in any case.
