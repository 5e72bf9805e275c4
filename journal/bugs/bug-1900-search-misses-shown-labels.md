# Bug 1900: a search of alerts missed labels that were shown

Found by an independent test of the console.

**How it showed.** A rule's alert was not found by its server's region.

**Cause.** The search read the labels as they were registered, and the row showed those of the page.

**Fix.** Both use the same labels.

**Test.** In `console.test.js`, "a rule's alert is found by a label of its server".

**Cost.** A search fills in the labels of every alert that is not clear. That was not timed.
