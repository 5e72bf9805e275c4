# Bug 1769: a healthy server's joining resolved a dead culprit's page

Found by an independent test of alerts and pages.

**How it showed.** The joiner moved the alert from a shared term to its own, and the alert cleared.

**Cause.** A relay said that a server which had joined in its session had given nothing to any question for which it had no entry.

**Fix.** That is now recorded, for the questions that a server is asked until it first gives any a value, and for those of which it has no series. No entry means unknown.

**Test.** `page-outlasts-a-new-question.test`. `joiners-hold-no-page.test` still passes.

**Cost.** After such a change of question, a dead server holds the page until it returns or is retired.
