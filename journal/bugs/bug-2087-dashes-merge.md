# Bug 2087: a narrow widened band looked bounded

Found by an independent test of the console.

**How it showed.** Its two dashed edges made one solid line.

**Cause.** One edge's dashes filled the other's gaps.

**Fix.** The dashes of an edge cover a quarter of it.

**Test.** In `console.test.js`, "the dashed edges of a narrow band leave gaps".

**Cost.** None.
