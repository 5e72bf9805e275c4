# Bug 2088: a ranking in each group had no values

Found by an independent test of the console.

**How it showed.** *Ask* named only the first server of each group of a `topk by`.

**Cause.** The values were on a group's own page, which a question lacks.

**Fix.** The table of groups lists the leaders and their intervals.

**Test.** In `console.test.js`, "a question's ranking in each group has its values".

**Cost.** None.
