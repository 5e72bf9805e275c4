# Bug 2083: a source in maintenance was said to have reported

Found by an independent test of the console.

**How it showed.** *Cluster* said that every source reported, while one was dead and in maintenance.

**Cause.** The list of the silent leaves those out.

**Fix.** The sentence says so.

**Test.** In `console.test.js`, "a source in maintenance is not said to have reported".

**Cost.** None.
