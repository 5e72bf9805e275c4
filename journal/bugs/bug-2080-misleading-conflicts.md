# Bug 2080: conflicts were described wrongly

Found by an independent test of the console.

**How it showed.** After a save whose reply was lost, saving again blamed someone else. A conflict over labels quoted the unchanged text.

**Cause.** One sentence served every difference of revisions.

**Fix.** The console remembers saves that got no reply, and compares the texts.

**Test.** In `console.test.js`, "a conflict after a lost reply may be with the user's own save" and "a conflict over labels alone says so".

**Cost.** None.
