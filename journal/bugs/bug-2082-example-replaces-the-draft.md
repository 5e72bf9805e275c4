# Bug 2082: an example replaced the draft for good

Found by an independent test of the console.

**How it showed.** Undo did not bring the draft back.

**Cause.** Setting a field's value clears the browser's undo history.

**Fix.** Examples and looser bounds are inserted as typing is.

**Test.** In `console.test.js`, "choosing an example can be undone".

**Cost.** None.
