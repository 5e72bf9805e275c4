# Bug 2340: after an edit, `up == 0` paged for dead targets that it no longer selected

Found by an independent test of edits on real processes.

**How it showed.** With a server dead, `up{job="app"} == 0` was changed to `up{job="db"} == 0`. The page for `app` went on, and nothing said that `db` was not known.

**Cause.** Any row of a silent server counted as down, and as proof that its targets were known.

**Fix.** A row counts for neither if one of its labels fails the selector, and its page ends.

**Test.** `PagesEndOnEvidenceTest.anEditEndsThePagesOfDeadTargetsThatItLeavesOut`.

**Cost.** None. The dead server's targets under the new selector are not known, so the alert is unknown unless one of its pages goes on.
