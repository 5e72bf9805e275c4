# Bug 2225: a misspelt series of answers was an empty success

Found by an independent test of the API.

**How it showed.** `leeway_query_usable_high{query="total"}` gave nothing, which an autoscaler takes for 0.

**Cause.** The name was not checked, though there are only a few.

**Fix.** An instant query of another name is a 400 that lists them.

**Test.** `QuestionsTest.aMisspeltSeriesOfAnswersIsNoEmptySuccess`.

**Cost.** None.
