# Bug 1001: putting an outdated alert again forgot its episodes

Found by a test of queries and alerts, with real processes.

**How it showed.** An alert was applied before its servers enrolled. It fired, and the server at fault died. The same file was applied again, and the alert was `clear` although that server was still silent. A page without a tolerance was lost at the next restart of Alertmanager.

**Cause.** The second put had other savings, so its terms differed, and the catalog took it for another question.

**Fix.** The catalog compares the expression's text, the condition and the tolerance (`Query.meansTheSameAs`). Until it is at version 6 it keeps the old rule, so that all coordinators date a query alike.

**Test.** `EpisodesTest.anEpisodeOutlastsAPutOfTheSameTextWithOtherSavings`.

**Cost.** None.

**Attack.** An independent test reran the first cases, which were right, and found that the excused were still forgotten ([1067](bug-1067-culprit-excused.md)).

**Test today.** [Pages](../pages.md) have replaced episodes and their tests. The nearest is `PagesTest.aPageOutlastsANewBoundAwaitsNobodyUnderANewConditionAndEndsWithItsQuery`.
