# Bug 2086: a new text was shown with the old version's state

Found by an independent test of the console.

**How it showed.** Just after an edit, the list called the new alert clear.

**Cause.** Only the query's own page compared revisions.

**Fix.** No view takes an earlier revision's answer for current.

**Test.** In `console.test.js`, "a new text is not shown with the old version's state".

**Cost.** After an edit there is no current answer for up to a beat.
