# Bug 1895: the console did not say that series were left out

Found by an independent test of the console.

**How it showed.** A condition that held for 553 servers showed "100 groups", and only "Source silent".

**Cause.** An answer has one reason, and a missing member hid `too_many_groups`.

**Fix.** Answers have `groups_cut`, and the console says so wherever it counts the groups.

**Test.** In `console.test.js`, "a list that is cut says so, though a server is silent too".

**Cost.** One more field in an answer.
