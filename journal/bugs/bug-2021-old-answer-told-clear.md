# Bug 2021: an old answer was told again as clear

Found by an independent record of clients' requests.

**How it showed.** After one coordinator had closed a page, slower ones gave the beat before as clear, though its condition held.

**Cause.** A closing row vouched for any instant.

**Fix.** It vouches only for its own instant and later ones.

**Test.** `PageModelTest.aLaterClosingDoesNotClearAnInstantAtWhichTheConditionHeld`.

**Cost.** None.
