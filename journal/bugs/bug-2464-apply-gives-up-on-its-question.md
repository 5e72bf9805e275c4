# Bug 2464: `apply` gave up on its question while any server was dead

Shown on real processes by an independent test of recorded names.

**How it showed.** With one server of 30 dead, each `apply` warned that no coordinator could serve it, and that it could not tell whether servers give the recorded names.

**Cause.** A question that finds no series takes 6 or 7 s while a server is missing. `apply` waited 5 s, as for any other request.

**Fix.** It waits up to 30 s, as other commands do for a question.

**Test.** `ApplyRulesTest.aQuestionOfRecordedNamesMayTakeAsLongAsADeadServerMakesIt`.

**Cost.** About 2 s more for each such question.

**Test today.** `ApplyRulesTest.noQuestionIsAskedOfRecordedNames`, since [profiles](../profiles.md) replaced the question.
