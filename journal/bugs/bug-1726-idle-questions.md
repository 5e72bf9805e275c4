# Bug 1726: idle questions at one coordinator made the others refuse new ones

Found by an independent test of the clients.

**How it showed.** After 130 panels were opened at one coordinator, the others gave a 503 for six minutes.

**Cause.** The limit is the cluster's, and a coordinator dropped only its own questions.

**Fix.** With none of its own to drop, it drops the oldest of another's, once that has had three beats to be answered. The other puts it
again if a client is waiting.

**Test.** `QuestionLifeTest.idleQuestionsAtOneCoordinatorGiveWayToANewOneAtAnother`.

**Cost.** The dropped question's graph starts again. It is the oldest, which need not be the idlest.
