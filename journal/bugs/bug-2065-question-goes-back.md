# Bug 2065: a kept question went back a beat between coordinators

Found by an independent test of the API.

**How it showed.** Asked at two coordinators 40 ms apart, in turn, it went back 112 times in 20 s.

**Cause.** A question was given any answer that had not expired, though another coordinator might have had the next.

**Fix.** It waits for the present beat's answer, as a plain read does.

**Test.** `QuestionLifeTest.aKeptQuestionNeverGoesBackFromOneCoordinatorToTheNext`.

**Cost.** A question that comes between a beat and its answer waits for that answer.
