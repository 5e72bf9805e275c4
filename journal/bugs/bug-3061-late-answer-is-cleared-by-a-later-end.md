# Bug 3061: a late answer was cleared by an end that came after its instant

Seen once in a recorded run of seven coordinators, of which one had lossy links.

**How it showed.** That coordinator answered an instant again as `clear`, 1.9 s late, though the condition held by a missing server's last values.

**Cause.** It was traced by reading, and repeated with two scripted coordinators. The others had heard the server at fault recover, and ended the page one beat after that instant. A tolerant `clear` stood if the group's row was not active, without asking when it had ended. So the late coordinator judged its instant as if there had never been a page.

**Fix.** A row that ended after an answer's instant counts as open for that answer (`PageRules.wasActiveAt`).

**Test.** `FiringRacesTest.aLateAnswerThatLacksTheServerAtFaultIsNotClearedByALaterEnd`.
