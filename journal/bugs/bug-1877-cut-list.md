# Bug 1877: a list that was cut did not say so while a server was dead

Found by an independent test by a new user.

**How it showed.** A query gave 100 of 300 series, and warned only of the dead server.

**Cause.** An answer has one reason, and the missing member's won.

**Fix.** Every answer keeps what it knows of the groups that it does not list, and the warning follows from that.

**Test.** `QuestionsTest.aListThatIsCutSaysSoThoughAServerIsMissing`.

**Cost.** None.
