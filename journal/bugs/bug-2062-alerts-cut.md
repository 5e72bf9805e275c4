# Bug 2062: `/api/v1/alerts` listed 100 of 150 firing series without a word

Found by an independent test of the API.

**How it showed.** There was no fault.

**Cause.** Only the groups that an answer lists were counted.

**Fix.** An alert whose list is cut, and whose other series are not known to be clear, is warned of.

**Test.** `QuestionsTest.anAlertThatHoldsForMoreSeriesThanAreListedSaysSo`.

**Cost.** None.
