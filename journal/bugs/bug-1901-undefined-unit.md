# Bug 1901: *Ask* wrote "undefined" after intervals

Found by an independent test of the console.

**How it showed.** A widened question's intervals each ended in that word.

**Cause.** The page passed no unit.

**Fix.** It passes the empty one.

**Test.** In `console.test.js`, "a widened question has no undefined unit, and is not told that it needs a tolerance".

**Cost.** None.
