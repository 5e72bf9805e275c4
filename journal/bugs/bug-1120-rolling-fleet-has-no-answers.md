# Bug 1120: a growing or rolling fleet had no answers, and its alerts did not fire

Found by a test of the fix of [811](bug-811-later-applicants.md), with real processes.

**How it showed.** Nothing had failed. Servers of the inventory enrolled one by one, and their agents added `pool="web"`. Every query of that label was `unavailable` at 13 of 13 beats, whatever it tolerated,
and an alert on an old member that overheated never fired. A deploy that relabelled a server every 1.5 s did the same at 9 of 11 beats.

**Cause.** So that no server would be a member under both its labels, `Certifier` made a whole query unavailable while a server was being relabelled into it. That is a beat or two for one server, and has no end while others follow.
A first enrolment with more labels than the inventory's is a relabelling too.

**Fix.** That part of the fix of 811 is undone. Such a server is a missing member again, so what is certain stays certain and tolerances apply.

**Test.** `ArrivalsTest.aRollingDeployLeavesWhatIsCertainAndWhatIsTolerated`. `ApplicantsTest.aRelabelledServerIsMissedOnlyWhereItIsNewAndThenCountsOnce` has its earlier check back.
In both of the original cases the alert now fires, and the tolerant sum can be acted on, at every beat.

**Cost.** That part of 811 is open again: for a beat or two, `members` has a relabelled server under both its labels. Its answers are true, so it is the lesser bug.
