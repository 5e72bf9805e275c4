# Bug 1775: a wait could be paused without limit, so a spike paged

Found by an independent test of alerts and pages.

**How it showed.** `for 30s` paged 12 s into a spike, after a silence of 90 s.

**Cause.** The limit was lifted once enough beats had held, even if the alert had not fired.

**Fix.** It is never lifted. Instead a pause is forgotten one or two windows after it has happened. The model in `AlertHistoryTest` had copied the fault, and now has the manual's rule.

**Test.** `AlertHistoryTest.aWaitThatHasNotFiredIsNotPausedWithoutLimit`.

**Cost.** After a pause that is longer than its `for`, an alert that had fired is unknown for one `for`. Its page stays open.
