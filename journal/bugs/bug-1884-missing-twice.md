# Bug 1884: each missing server was listed twice

Found by an independent test by a new user.

**How it showed.** With `allow partial windows`, the second row had an expression that nobody wrote.

**Cause.** The list included the term that counts partial windows.

**Fix.** That term lists only a server that no other does, and names are shown without its marks.

**Test.** `QuestionsTest.aServerThatLacksAPartialWindowIsListedOnceUnderWhatWasWritten`.

**Cost.** None.
