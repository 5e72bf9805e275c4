# Bug 1898: one band joined two versions of a query

Found by an independent test of the console.

**How it showed.** A sum that was edited to another region seemed to fall like an outage.

**Cause.** The console ignored the revisions in the history.

**Fix.** A timeline keeps only its latest revision's answers, spikes and estimates.

**Test.** In `console.test.js`, "a changed query's history starts again".

**Cost.** The band also starts again after a change of bound or labels.
