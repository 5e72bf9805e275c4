# Bug 1879: a selector with no metric's name was an empty success

Found by an independent test of rule files.

**How it showed.** `{__name__=~"a|b"}` gave nothing, with no warning. An autoscaler takes that for 0.

**Cause.** Such a selector reads the registered queries' answers, and nothing said so.

**Fix.** Unless it tests `query`, every reply warns of that, and an empty instant is a 422.

**Test.** `QuestionsTest.aSelectorThatNamesNoMetricIsNoEmptySuccess`.

**Cost.** None.
