# Bug 2085: a tolerant query was told to tolerate

Found by an independent test of the console.

**How it showed.** A query that was too wide was told that it needed a `tolerate`, which it had.

**Cause.** The sentence gave one of two causes.

**Fix.** It gives both.

**Test.** In `console.test.js`, "a widened question has no undefined unit, and is not told that it needs a tolerance".

**Cost.** None.
